package dev.fermata.verification.membership;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows with children, for {@link TimedIdsTest}. */
final class Family {
  record Job(int generations) {}

  private Family() {}

  @Workflow
  static void breed(Flow flow, Job job) {
    if (job.generations() > 0) {
      var _ = flow.startAfterCommit("breed", new Job(job.generations() - 1));
    }
  }

  @Workflow
  static String late(Flow flow, Job job) {
    flow.sleep(Duration.ofSeconds(100));
    return flow.startAfterCommit("note", job);
  }

  @Workflow
  static void note(Flow flow, Job job) {
    flow.put(Channels.named("born", Job.class).at(""), job);
  }
}
