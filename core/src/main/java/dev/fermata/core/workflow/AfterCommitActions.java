package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.Sequel;
import java.util.function.Supplier;

/** Stages the calls and starts that follow the commit. They are dropped if their branch is. */
final class AfterCommitActions {
  private AfterCommitActions() {}

  static void add(Branch branch, Sequel more, Supplier<Location> where) {
    var all = branch.sequel.toBuilder().mergeFrom(more).build();
    Budget.SEQUEL.check(all.getCallsCount() + all.getWorkflowsCount(), where);
    Budget.SEQUEL_BYTES.check(all.getSerializedSize(), where);
    branch.sequel = all;
  }

  static Sequel startingAt(Sequel sequel, long wallMillis) {
    var timed = sequel.toBuilder();
    timed.getWorkflowsBuilderList().forEach(start -> start.setWallMillis(wallMillis));
    return timed.build();
  }
}
