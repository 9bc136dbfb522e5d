package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.TranscriptHead;
import dev.fermata.core.schema.journal.TranscriptHead.Clock;

/**
 * Answers {@code now()}. A reading is kept for as long as its branch's {@link Past} is the same,
 * and is otherwise made afresh, so a deadline from before a rewind stays firm.
 *
 * <p>But a loop that polls until such a deadline then makes fewer waits, and would be paused at a
 * reply. So a run that is about to leave the {@link OldLines} is first tried with the earlier
 * readings. If it would leave them with those too, it goes back to the fresh ones.
 *
 * <p>Invariant: a try that is given up has asked nobody anything, and has dropped no old line.
 *
 * @param head holds the state
 */
record ClockReadings(
    Interpreter interpreter, KnownCalls calls, JournalTail journal, TranscriptHead.Builder head) {

  long read(Branch branch, Wait.ReadingClock clock, long wallMillis) {
    var recorded = journal.expected();
    // A replay makes the memo too, since a migration can change the branch's past.
    var kept =
        calls.memo(
            keyOf(branch.past.hash(), "now", clock),
            bytesOf(recorded == null ? wallMillis : recorded.getWallMillis()));
    long now = recorded == null ? freshOrEarlier(clock, millisOf(kept)) : recorded.getWallMillis();
    interpreter.inputs().lastReading = now;
    return now;
  }

  boolean canRetry() {
    return head.hasClockDiffersAt()
        && head.getClock() != Clock.FRESH_FOR_GOOD
        && interpreter.transcript().hasMoreToRepeat()
        && !interpreter.ledger().isOnTrial();
  }

  /** Whether the other readings must be tried before the run gets an input that is no old one. */
  boolean holdsInputsBack() {
    return canRetry() && !interpreter.transcript().old().areAllHints();
  }

  /** The same before it makes a new call. */
  boolean holdsCallsBack() {
    return head.getClock() == Clock.FRESH || interpreter.transcript().owesAListener()
        ? canRetry()
        : holdsInputsBack();
  }

  Pause retry() {
    head.setClock(head.getClock() == Clock.FRESH ? Clock.EARLIER : Clock.FRESH_FOR_GOOD);
    return new Pause.Rewinding(head.getClockDiffersAt());
  }

  void cutAt(long event) {
    if (event < head.getClockDiffersAt()) {
      forget();
    }
  }

  /** The run has caught up, or an operator has spared it that. */
  void forget() {
    head.clearClockDiffersAt().clearClock();
  }

  private long freshOrEarlier(Wait.ReadingClock clock, long fresh) {
    if (interpreter.observedBytes == 0 || interpreter.ledger().isOnTrial()) {
      return fresh;
    }
    var key = keyOf(0, "last now", clock);
    if (!interpreter.transcript().hasMoreToRepeat()) {
      calls.updateMemo(key, bytesOf(fresh));
      return fresh;
    }

    var memo = calls.answerTo(key);
    long earlier = memo == null ? fresh : millisOf(memo.getBody());
    if (earlier == fresh || earlier < interpreter.inputs().lastReading) {
      return fresh;
    }
    if (!head.hasClockDiffersAt()) {
      head.setClockDiffersAt(journal.position());
    }
    return head.getClock() == Clock.EARLIER ? earlier : fresh;
  }

  private ByteString keyOf(long number, String purpose, Wait.ReadingClock clock) {
    return Keys.derive(interpreter.start().getSecret(), number, purpose, clock.memo());
  }

  private static ByteString bytesOf(long millis) {
    return ByteString.copyFromUtf8(Long.toString(millis));
  }

  private static long millisOf(ByteString memo) {
    return Long.parseLong(memo.toStringUtf8());
  }
}
