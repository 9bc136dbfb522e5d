package dev.fermata.testkit.labels;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class MisspeltEndings {
  record Text(String text) {}

  private MisspeltEndings() {}

  @Workflow(onEnd = "ended")
  static Text end(Flow flow, Text how) {
    return flow.read(Channels.named("texts", Text.class).at("signal"));
  }
}
