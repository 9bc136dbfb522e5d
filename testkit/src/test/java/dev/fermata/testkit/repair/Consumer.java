package dev.fermata.testkit.repair;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.SkipsMalformed;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reads a queue into which others may put anything. */
final class Consumer {
  @SkipsMalformed
  record Job(int size) {
    Job {
      if (size < 0) {
        throw new IllegalArgumentException("a size is never negative");
      }
    }
  }

  record None() {}

  static final Channel<Job> JOBS = Channels.named("jobs", Job.class).at("q");

  private Consumer() {}

  @Workflow
  static Job consume(Flow flow, None none) {
    return flow.take(JOBS);
  }

  @Workflow
  static String survey(Flow flow, None none) {
    return flow.count(JOBS) + " " + flow.readAll(JOBS).size() + " " + flow.tryRead(JOBS, 2);
  }

  @Workflow
  static boolean isIdle(Flow flow, None none) {
    boolean idle = flow.tryRead(JOBS).isEmpty();
    flow.sleep(Duration.ofHours(1));
    return idle;
  }

  @Workflow
  static void fill(Flow flow, Job last) {
    for (int size = 1; size <= last.size(); size++) {
      flow.put(JOBS, new Job(size));
    }
  }

  @Workflow(readOnly = true)
  static long countAnHourAgo(Flow flow, None none) {
    var _ = flow.tryRead(JOBS);
    flow.sleep(Duration.ofHours(1));
    return flow.count(JOBS);
  }

  @Workflow
  static long countAndWait(Flow flow, None none) {
    long count = flow.count(JOBS);
    flow.sleep(Duration.ofHours(1));
    return count;
  }

  @Workflow
  static long count(Flow flow, None none) {
    return flow.count(JOBS);
  }
}
