package dev.fermata.core.home.state;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.format.Timeouts;
import org.jspecify.annotations.Nullable;

/** What a {@link CallTable} does when a later run asks for an entry that it has. */
record Reopening(CallTable table) {
  /** How far apart the generations of a reopened call's deliveries begin. */
  private static final int GENERATIONS_APART = 1 << 12;

  /**
   * Gives a later run what it asks of an entry that exists. Returns the call's delivery if it must
   * be sent again.
   */
  @Nullable Delivery enterAgain(CallEntry entry, Intent intent, long time) {
    if (entry.kind == Intent.Kind.MEMO) {
      table.answers.put(entry, entry.memo(intent));
    } else if (entry.answer != null && Timeouts.isGivenUp(entry.answer, intent)) {
      return intent.getKind() == Intent.Kind.ONCE ? null : reopen(entry, intent, time);
    } else if (entry.isOpen() && entry.delivery != null) {
      entry.deadline = CallEntry.deadline(intent, time);
      entry.delivery.setTimeout(intent.getTimeoutMillis());
      table.changed(entry);
    }
    return null;
  }

  /**
   * Starts a timer or a keyed call afresh that was given up. If the service knows that, or the call
   * was first sent as a once call, its key cannot be sent again. It is then answered as withdrawn.
   */
  private @Nullable Delivery reopen(CallEntry entry, Intent intent, long time) {
    if (entry.kind == Intent.Kind.ONCE || isWithdrawn(entry)) {
      table.answers.put(entry, Answers.withdrawn(entry.answer()));
      return null;
    }
    entry.deadline = CallEntry.deadline(intent, time);
    return openAgain(entry, intent);
  }

  /** Takes back an answer that only says that the call was given up, and returns its delivery. */
  @Nullable Delivery openAgain(CallEntry entry, Intent intent) {
    invariant(
        !Answers.isFromService(entry.answer()), "%s: a response is taken back", table.workflow);
    table.answers.remove(entry);
    CallTable.addInOrder(table.open, entry);
    if (entry.kind != Intent.Kind.TIMER) {
      var earlier = entry.delivery;
      entry.delivery = table.newDelivery(intent.toBuilder().clearReopen().build());
      entry.delivery.follow(earlier, entry.answeredAs * GENERATIONS_APART);
    }
    return entry.delivery;
  }

  /** Whether the service knows that nobody waits for this call, which has its answer. */
  boolean isWithdrawn(CallEntry entry) {
    return entry.answer().getWithdrawn() || table.hasNotice(entry.call);
  }
}
