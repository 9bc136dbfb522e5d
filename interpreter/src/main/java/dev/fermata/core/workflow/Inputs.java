package dev.fermata.core.workflow;

import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import org.jspecify.annotations.Nullable;

/** Counts what a run waits for, and sums up what it has read of the space. */
public final class Inputs {
  record Saved(long reads, boolean hasReadTheClock) {}

  private final JournalTail journal;

  boolean hasReadTheClock;

  /** A sum, since the matches of different branches have no order. */
  private long reads;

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

  /** Hashes what a match gives its program, and not the evidence that a finding holds beside it. */
  static long hashOfResult(Finding finding) {
    long result = Keys.mix(finding.getAlternative(), finding.getCount());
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

  /** Returns a hash of the match and its result. */
  long read(Wait.Matching match, Finding finding) {
    long read = hashOf(match.digest(), finding);
    reads += read;
    return read;
  }

  static long hashOf(int digestOfMatch, Finding finding) {
    return Keys.mix(digestOfMatch, hashOfResult(finding));
  }

  long reads() {
    return reads;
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

  boolean hasTimers() {
    return timers > 0;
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
    return new Saved(reads, hasReadTheClock);
  }

  void restore(Saved saved) {
    reads = saved.reads();
    hasReadTheClock = saved.hasReadTheClock();
  }

  private static boolean isTimed(Wait wait) {
    var call = wait.awaitedCall();
    return call != null && call.getKind() == Intent.Kind.TIMER;
  }
}
