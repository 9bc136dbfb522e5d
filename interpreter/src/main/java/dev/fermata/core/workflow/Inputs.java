package dev.fermata.core.workflow;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import org.jspecify.annotations.Nullable;

/** Counts what a run waits for. */
public final class Inputs {
  /** Checkpoints store components by position. The first is unused since format 12. */
  record Saved(long reads, boolean hasReadTheClock) {}

  private final JournalTail journal;

  boolean hasReadTheClock;

  private int listeners;
  private int timers;

  Inputs(JournalTail journal) {
    this.journal = journal;
  }

  /** Whether this waits for something that comes unasked: a committed tuple, or a message. */
  public static boolean listens(@Nullable Wait wait) {
    return wait instanceof Wait.Matching match
        && (match.blocking() || match.hasExpired())
        && (match.involvesSpace() || match.hasMailbox());
  }

  /** Hashes a match with what it gives its program, and not with the evidence beside that. */
  static long hashOf(int digestOfMatch, Finding finding) {
    long result = Keys.mix(Keys.mix(digestOfMatch, finding.getAlternative()), finding.getCount());
    for (var pick : finding.getPicksList()) {
      result = Keys.mix(Keys.mix(result, hashOf(pick)), pick.getCopies());
    }
    return result;
  }

  /** Only a pick of every key has a key. */
  static long hashOf(SeenCopies pick) {
    long tuple = Keys.hash(pick.getTuple());
    return pick.getKey().isEmpty() ? tuple : Keys.mix(tuple, Keys.hash(pick.getKeyBytes()));
  }

  void parked(Wait wait) {
    timers += isTimed(wait) ? 1 : 0;
    listeners += listens(wait) ? 1 : 0;
  }

  void unparked(Wait wait) {
    timers -= isTimed(wait) ? 1 : 0;
    listeners -= listens(wait) ? 1 : 0;
  }

  /** Whether it has timers that neither race a reply nor can stand for a time of day. */
  boolean hasOnlyLooseTimers() {
    return timers > 0 && !anyListens() && !hasReadTheClock;
  }

  public boolean anyListens() {
    return listeners > 0;
  }

  /**
   * Whether a timed wait that has no time left is to wait all the same, as it does if its deadline
   * may stem from the clock. It then times out as it would have with time left, and so keeps its
   * place among the replies. The decision is an event.
   */
  boolean prolongs(Branch branch) {
    var recorded = journal.expected();
    boolean prolongs =
        recorded == null
            ? hasReadTheClock
            : recorded.getVerb() == Event.Verb.RENAME
                && recorded.getBranch() == branch.number()
                && recorded.getName().isEmpty();
    if (prolongs) {
      journal.record(branch, Event.Verb.RENAME, 0, "", Event.getDefaultInstance());
    }
    return prolongs;
  }

  Saved save() {
    return new Saved(0, hasReadTheClock);
  }

  void restore(Saved saved) {
    hasReadTheClock = saved.hasReadTheClock();
  }

  private static boolean isTimed(Wait wait) {
    var call = wait.awaitedCall();
    return call != null && call.getKind() == Intent.Kind.TIMER;
  }
}
