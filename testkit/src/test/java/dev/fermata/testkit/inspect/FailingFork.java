package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A version of {@link SoundFork} whose branch fails. */
final class FailingFork {
  record Job(String text) {}

  private FailingFork() {}

  @Workflow
  static boolean later(Flow flow, Job job) {
    var fork = flow.fork(branch -> Boolean.parseBoolean(job.text().substring(99)));
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofHours(1));
    return fork.join();
  }
}
