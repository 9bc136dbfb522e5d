package dev.fermata.core.home.state;

import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Intent;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Set;

/** What one append says about a {@link CallTable}: answers seen, new calls, and calls given up. */
record AppendedCalls(CallTable table, Append append) {
  /** Whether its worker has acted only on answers that are recorded, in an order that will do. */
  boolean fit() {
    for (int i = 0; i < append.getSeenCount(); i++) {
      var seen = append.getSeen(i);
      var entry = table.find(seen.getCall());
      if (entry == null
          || entry.answer == null
          || table.answers.checksumOf(entry) != seen.getChecksum()) {
        return false;
      }
    }
    boolean isOvertaken =
        append.getKeepsLogOrder()
            ? table.answers.isOutOfOrderIn(append, table)
            : MessageLog.isOvertakenIn(table, append);
    return !isOvertaken && !table.answers.isOvertakenByATupleIn(append);
  }

  /**
   * New calls that are not held back are assigned to the append's worker. Returns whether one is a
   * new deed.
   */
  boolean apply(long time) {
    var progress = append.getProgress();
    var seen = new ArrayList<CallEntry>(append.getSeenCount());
    for (int i = 0; i < append.getSeenCount(); i++) {
      seen.add(Objects.requireNonNull(table.find(append.getSeen(i).getCall())));
    }
    table.answers.see(seen, append.getSeenInOrder());
    boolean newDeed = progress.getIntentsCount() > 0 && intend(time);
    for (int i = 0; i < progress.getFactsCount(); i++) {
      table.setFacts(progress.getFacts(i));
    }
    for (int i = 0; i < progress.getOwedCount(); i++) {
      var entry = table.find(progress.getOwed(i));
      if (entry != null) {
        entry.owed = true;
        table.changed(entry);
      }
    }
    if (progress.getEvictionsCount() > 0) {
      table.evict(progress.getEvictionsList());
    }
    for (int i = 0; i < progress.getTakenCount(); i++) {
      MessageLog.noteTaken(table, progress.getTaken(i));
    }
    table.answers.noteRewinds(append);
    table.stopwatch.appended(append);
    for (int i = 0; i < progress.getCancelsCount(); i++) {
      table.cancel(progress.getCancels(i), time);
    }
    return newDeed;
  }

  private boolean intend(long time) {
    boolean newDeed = false;
    var held = Set.copyOf(append.getHeldCallsList());
    var grant = Grant.of(append, time);
    for (var intent : append.getProgress().getIntentsList()) {
      var known = table.find(intent.getCall());
      var delivery =
          known != null && AppendConverter.isNeededFor(append)
              ? new AppendConverter(table, time).enterAgain(known, intent)
              : table.enter(intent, time);
      if (delivery == null) {
        newDeed |= intent.getKind() == Intent.Kind.REPLY;
        continue;
      }
      newDeed |= !intent.getQuestion() && !intent.getReopen();
      long notBefore = known == null ? 0 : known.notBefore;
      if (held.contains(intent.getCall()) || notBefore > time) {
        delivery.waitUntil(Math.max(time, notBefore));
      } else {
        delivery.send(grant);
      }
    }
    return newDeed;
  }
}
