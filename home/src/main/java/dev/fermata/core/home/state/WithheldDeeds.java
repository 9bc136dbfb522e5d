package dev.fermata.core.home.state;

import dev.fermata.core.home.state.Withholding.Cause;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Start;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.workflow.format.SeriesKeys;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets the deeds of a {@link CallTable} go, once {@link Withholding} has no more cause. */
record WithheldDeeds(CallTable table) {
  /**
   * Lets those go whose turn has come. A deed that is kept back because of earlier attempts has not
   * been sent by this one, so its timeout does not run. Nor does that of a call which only a
   * restore keeps from being repeated.
   */
  void review(long time) {
    var deeds = table.deeds;
    boolean owesLess = deeds != null && deeds.takeNews();
    if (!table.mayWithhold()) {
      return;
    }
    for (var entry : table.open) {
      if (deeds != null
          && owesLess
          && causeOf(entry) == Cause.OUT_OF_TURN
          && !deeds.isOutOfTurn(entry.delivery().idempotencyKey())) {
        entry.delivery().takeTurn(time);
        released(entry, time);
      }
      var cause = causeOf(entry);
      boolean waits =
          cause == Cause.OUT_OF_TURN
              || cause == Cause.ALREADY_SENT
              || (cause != null && entry.delivery().isFromBackup());
      if (waits && entry.deadline != 0) {
        entry.deadline = 0;
        table.changed(entry);
      }
    }
  }

  /** Sends those that an operator has seen in this pause. A debt needs a waiver. */
  void resume(Paused paused, HomeCommand resume, long time) {
    if (table.deeds != null && paused.getOwesEarlierAttempt() && resume.getWaive()) {
      table.deeds.waive();
    }
    for (var entry : table.open) {
      var cause = causeOf(entry);
      boolean isMeant =
          cause == Cause.FROM_BACKUP
              || !resume.getSendsOnlyNamed()
              || IdempotencyKeys.of(entry.call).equals(paused.getCall());
      if (isMeant
          && cause != null
          && cause != Cause.OUT_OF_TURN
          && cause.reason.equals(paused.getReason())) {
        entry.delivery().resend(time);
        released(entry, time);
      }
    }
    table.participants.endDoubt(Set.copyOf(paused.getReleasesList()));
  }

  /** Binds an attempt that an earlier release has started. It has repeated what its table has. */
  void bind(Start start) {
    if (table.deeds != null && table.deeds.needsBinding()) {
      table.deeds.bind(
          Stream.concat(table.answers.all().stream(), table.open.stream())
              .filter(CallEntry::isDeed)
              .map(entry -> SeriesKeys.idempotencyKeyOf(start, entry.call))
              .toList());
    }
  }

  private void released(CallEntry entry, long time) {
    if (entry.deadline == 0) {
      entry.deadline = CallEntry.deadline(entry.delivery().terms(), time);
    }
    table.changed(entry);
  }

  private static @Nullable Cause causeOf(CallEntry entry) {
    return entry.delivery == null ? null : entry.delivery.withheldFor();
  }
}
