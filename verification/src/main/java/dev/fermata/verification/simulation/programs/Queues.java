package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Match;
import dev.fermata.api.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Work queues: takes that block until others commit, in branches or as one join. */
public final class Queues {
  public record Job(String name) {}

  /** One job from each of these queues; a queue may be named twice. */
  public record Shift(List<String> queues, boolean asOneJoin) {}

  public record Done(List<Job> jobs) {}

  private static final Channels<Job> JOBS = Channels.named("chores", Job.class);

  private Queues() {}

  @Workflow
  public static Done serve(Flow flow, Shift shift) {
    if (!shift.asOneJoin()) {
      return new Done(
          flow.forkEach(shift.queues(), (branch, queue) -> branch.take(JOBS.at(queue))).join());
    }
    Match join = JOBS.at(shift.queues().getFirst()).take();
    for (var queue : shift.queues().subList(1, shift.queues().size())) {
      join = join.and(JOBS.at(queue).take());
    }
    var jobs = new ArrayList<Job>();
    for (var part : flow.await(join).parts()) {
      jobs.add((Job) part.found().getFirst().tuple());
    }
    return new Done(jobs);
  }
}
