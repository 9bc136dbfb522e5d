package dev.fermata.verification.known;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Counts some jobs, and commits a day later. */
final class Backlog {
  record Job(int size) {}

  static final Channel<Job> JOBS = Channels.named("jobs", Job.class).at("");

  private Backlog() {}

  @Workflow
  static long count(Flow flow, Job unused) {
    long count = flow.count(JOBS);
    flow.sleep(Duration.ofDays(1));
    return count;
  }
}
