package dev.fermata.testkit.triggers;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** A later version of the type {@code work}, which is read-only. */
final class ReadOnlyJobs {
  record Job(String name, int seconds) {}

  private ReadOnlyJobs() {}

  @Workflow(readOnly = true)
  public static String work(Flow flow, Job job) {
    return job.name();
  }
}
