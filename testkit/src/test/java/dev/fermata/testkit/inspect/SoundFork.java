package dev.fermata.testkit.inspect;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A program whose branch returns before it is joined. */
final class SoundFork {
  record Job(String text) {}

  private SoundFork() {}

  @Workflow
  static boolean later(Flow flow, Job job) {
    var fork = flow.fork(branch -> true);
    flow.sleep(Duration.ofSeconds(1));
    flow.sleep(Duration.ofHours(1));
    return fork.join();
  }
}
