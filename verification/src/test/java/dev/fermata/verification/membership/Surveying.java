package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Counts a busy channel, and then reads many quiet ones that depend on that count. */
final class Surveying {
  record Job(int reads) {}

  record Sale() {}

  record Total(long count) {}

  private Surveying() {}

  @Workflow
  static void survey(Flow flow, Job job) {
    long count = flow.count(Channels.named("sales", Sale.class).at("busy"));
    for (int i = 0; i < job.reads(); i++) {
      count += flow.count(Channels.named("returns", Sale.class).at(count + "/" + i));
    }
    flow.put(Channels.named("totals", Total.class).at(""), new Total(count));
  }
}
