package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.schema.DeliveryState.Stage;
import dev.fermata.core.schema.Intent;
import java.util.List;

/**
 * Takes over the calls that a marked workflow had open in its backup. {@link Withholding} judges a
 * call when it gets a sender. One that waits for a pull worker, a rate or a backoff may never get
 * one, so it is judged here, by the same rule.
 *
 * <p>Invariant: afterwards no lease of the other cluster is in force, and no deed that a branch
 * waits for is in a queue, can be repeated, or can time out before an operator has seen it.
 *
 * @param restoredAt the shard time of the restore
 * @param nobody a grant with the workflow's mark, and without a sender
 */
record CallsOfABackup(CallTable table, long restoredAt, Grant nobody) {
  boolean exist() {
    return table.unanswered().stream().anyMatch(this::isUnjudged);
  }

  /** Returns whether there were any. */
  boolean judge() {
    if (!exist()) {
      return false;
    }
    List.copyOf(table.unanswered()).stream().filter(this::isUnjudged).forEach(this::judge);
    invariant(!exist(), "%s: a call of the backup has got past its judge", table.workflow);
    return true;
  }

  private boolean isUnjudged(CallEntry entry) {
    var call = entry.delivery;
    if (call == null) {
      return false;
    }
    return switch (call.stage()) {
      case WAITING -> isDeedInDoubt(call);
      // A once call of a process is lost with that process, like any other.
      case SENDING ->
          isLeasedThere(call) || (entry.kind == Intent.Kind.KEYED && isDeedInDoubt(call));
      case FAILED -> call.withheldFor() == Withholding.Cause.FROM_BACKUP && entry.deadline != 0;
      case ACCEPTED, CLOSED, UNRECOGNIZED -> false;
    };
  }

  private void judge(CallEntry entry) {
    var call = entry.delivery();
    table.changed(entry);
    if (call.stage() == Stage.SENDING && entry.kind == Intent.Kind.ONCE) {
      table.close(entry, call.lose(), nobody.time());
    } else if (call.stage() == Stage.SENDING) {
      call.waitAfterLoss(nobody);
    }
    if (call.stage() == Stage.WAITING && isDeedInDoubt(call)) {
      var _ = call.withholdIfNeeded(nobody);
    }
    if (call.withheldFor() == Withholding.Cause.FROM_BACKUP) {
      entry.deadline = 0; // It starts over with the resume.
    }
  }

  private boolean isDeedInDoubt(Delivery call) {
    return Withholding.mayBeMadeElsewhere(call.intent, nobody.mark());
  }

  private boolean isLeasedThere(Delivery call) {
    var owner = call.owner();
    return owner != null && owner.hasLease() && call.sentAt() <= restoredAt;
  }
}
