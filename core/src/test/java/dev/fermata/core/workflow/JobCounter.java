package dev.fermata.core.workflow;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Counts, and then makes a deed and waits for a timer. */
final class JobCounter {
  @SkipsMalformed
  record Job(int n) {
    Job {
      if (n < 0) {
        throw new IllegalArgumentException("a job's number is never negative");
      }
    }
  }

  record None() {}

  static final Channel<Job> JOBS = Channels.named("jobs", Job.class).at("q");
  static final Operation<Job, Job> ECHO = Operation.of("service", "echo", Job.class);

  private JobCounter() {}

  @Workflow
  static long count(Flow flow, None none) {
    long count = flow.count(JOBS);
    var _ = flow.call(ECHO, new Job(0));
    flow.sleep(Duration.ofHours(1));
    return count;
  }

  @Workflow(readOnly = true)
  static long report(Flow flow, None none) {
    return count(flow, none);
  }
}
