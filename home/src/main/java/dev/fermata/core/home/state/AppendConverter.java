package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.format.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * Applies what an earlier release's append asks of a call that the table has already. Those
 * releases let a rewound call or timer keep the time that it had used.
 *
 * <p>Invariant: a logged command leads to the answers that it led to then. The next append names
 * those answers, and is refused if one differs. So is every later one, though the release had
 * accepted them, sent their calls and confirmed their commit.
 */
final class AppendConverter {
  private final CallTable table;
  private final long time;

  AppendConverter(CallTable table, long time) {
    this.table = table;
    this.time = time;
  }

  /** This release gives a wall time to each append that has an intent. */
  static boolean isNeededFor(Append append) {
    return append.getWallMillis() == 0;
  }

  /** Returns the call's delivery if it must be sent again. */
  @Nullable Delivery enterAgain(CallEntry entry, Intent intent) {
    if (entry.isCancelled()) {
      return undoCancellation(entry, intent);
    } else if (!intent.getReopen() || !intent.getKeepsTimeout()) {
      return null;
    } else if (entry.hasTimedOut()) {
      return Timeouts.isGivenUp(entry.answer(), intent) ? undoTimeout(entry, intent) : null;
    } else if (entry.isOpen() && entry.delivery != null) {
      long before = entry.delivery.timeoutMillis();
      entry.deadline = CallEntry.deadline(intent, before == 0 ? time : startOf(entry, before));
      entry.delivery.setTimeout(intent.getTimeoutMillis());
      table.changed(entry);
    }
    return null;
  }

  /** Format 6 wants a timer again without saying so, and keeps its deadline. */
  private @Nullable Delivery undoCancellation(CallEntry entry, Intent intent) {
    if (!intent.getReopen() && entry.kind != Intent.Kind.TIMER) {
      return null;
    } else if (new Reopening(table).isWithdrawn(entry)) {
      table.answers.put(entry, Answers.withdrawn(entry.answer()));
      return null;
    } else if (intent.getReopen()) {
      entry.deadline = CallEntry.deadline(intent, time);
    }
    return openAgain(entry, intent);
  }

  /** The call waits for the rest of a longer timeout, or is lost if no answer can come any more. */
  private @Nullable Delivery undoTimeout(CallEntry entry, Intent intent) {
    var timeout = entry.answer();
    entry.deadline = CallEntry.deadline(intent, startOf(entry, timeout.getTimeoutMillis()));
    if (entry.deadline != 0 && entry.deadline <= time) {
      entry.answer = timeout.toBuilder().setTimeoutMillis(intent.getTimeoutMillis()).build();
      entry.checksum = 0;
      table.changed(entry);
      return null;
    }
    boolean keyed = entry.kind == Intent.Kind.KEYED && intent.getKind() == Intent.Kind.KEYED;
    if (new Reopening(table).isWithdrawn(entry) || !(keyed || timeout.getAccepted())) {
      table.answers.put(entry, Answers.of(entry.call, Answer.Kind.LOST));
      return null;
    }
    var delivery = openAgain(entry, intent);
    if (!timeout.getAccepted()) {
      return delivery;
    }
    entry.delivery().accept();
    return null;
  }

  private @Nullable Delivery openAgain(CallEntry entry, Intent intent) {
    entry.kind = intent.getKind();
    entry.notBefore = 0; // It was sent at once, whatever its Retry-After had said.
    return new Reopening(table).openAgain(entry, intent);
  }

  private static long startOf(CallEntry entry, long timeoutMillis) {
    return Math.max(0, entry.deadline - timeoutMillis);
  }
}
