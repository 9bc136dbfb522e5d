package dev.fermata.verification.membership;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** The workflows of {@link TrickleOfJobsTest}. */
final class Workers {
  record Job(int number) {}

  static final Channel<Job> JOBS = Channels.named("jobs", Job.class).at("");

  private Workers() {}

  @Workflow
  static void putsJob(Flow flow, Job job) {
    flow.put(JOBS, job);
  }

  @Workflow
  static void takesJob(Flow flow, Job unused) {
    flow.take(JOBS);
  }
}
