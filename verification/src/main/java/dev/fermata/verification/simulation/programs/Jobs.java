package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** A program whose keyed, once and after-commit calls are all pulled by workers. */
public final class Jobs {
  public static final String SERVICE = "foundry";

  /** What a job's result has in place of the answer to a call that failed or was lost. */
  public static final String NO_ANSWER = "";

  public record Job(String id) {}

  public record Work(String ref) {}

  public record Done(String cast, String engraved) {}

  private static final Operation<Job, Work> CAST =
      Operation.of(SERVICE, "cast", Work.class).keyed();
  private static final Operation<Job, Work> ENGRAVE = Operation.of(SERVICE, "engrave", Work.class);
  private static final Operation<Job, Work> SHIP = Operation.of(SERVICE, "ship", Work.class);

  private Jobs() {}

  @Workflow
  public static Done job(Flow flow, Job job) {
    var cast = flow.fork(branch -> refOf(branch, CAST, job));
    var engraved = refOf(flow, ENGRAVE, job);
    flow.callAfterCommit(SHIP.keyed(), job);
    return new Done(cast.join(), engraved);
  }

  private static String refOf(Flow flow, Operation<Job, Work> operation, Job job) {
    try {
      return flow.call(operation, job).ref();
    } catch (CallFailed _) {
      return NO_ANSWER;
    }
  }
}
