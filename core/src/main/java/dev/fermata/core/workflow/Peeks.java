package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.workflow.binding.Decoder;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Serves one run's peeks. A peek is a question to the space: it reads the committed tuples once,
 * claims nothing, and keeps what it saw in a memo, which outlasts rewinds. See journal/peek.md.
 *
 * <p>No later check corrects a peek. So its read is linearizable, and it is made only once the
 * matches that led to it have been checked. Otherwise a match that was only a guess would fix the
 * peek's answer long before the program really got there.
 */
final class Peeks {
  private final Interpreter interpreter;
  private final KnownCalls calls;
  private final JournalTail journal;

  /** The peek that was last put off for a check, until it begins to read. */
  private Wait.@Nullable Peeking putOff;

  /** The pages of the peek that is reading. It has none of the workflow's staged effects. */
  private @Nullable OwnChannels reading;

  Peeks(Interpreter interpreter, KnownCalls calls, JournalTail journal) {
    this.interpreter = interpreter;
    this.calls = calls;
    this.journal = journal;
  }

  /** Whether this peek can be answered only by reading the space. */
  boolean needsTheSpace(Wait.Peeking peek) {
    return journal.expected() == null && remembered(peek) == null;
  }

  /** Puts off a new peek, once, if claims are unchecked. The run must then be drained. */
  boolean putsOff(Wait.Peeking peek) {
    boolean waits =
        !peek.equals(putOff)
            && reading == null
            && interpreter.channels().claims().hasUnchecked()
            && !interpreter.ledger().isOnTrial()
            && needsTheSpace(peek);
    putOff = waits ? peek : null;
    return waits;
  }

  boolean awaitsACheck() {
    return putOff != null;
  }

  boolean wantsAPage() {
    return reading != null && reading.pageCache().wantsAPage();
  }

  /** The page to give to {@link #found}, if one is wanted. */
  List<Find> wanted() {
    return reading == null
        ? List.of()
        : List.of(reading.pageCache().wanted().getFirst().toBuilder().setPeek(true).build());
  }

  void found(Found page) {
    if (reading != null) {
      reading.pageCache().found(page);
    }
  }

  /** Journals what the peek sees, and returns that as the program gets it. */
  Reply answer(Branch branch, Wait.Peeking peek) throws PageWanted {
    var recorded = journal.expected();
    var tuple = recorded == null ? remembered(peek) : recorded.getPeeked();
    if (tuple == null) {
      tuple = read(branch, peek);
    } else if (recorded != null && recorded.getDigest() == peek.digest() && !fits(peek, tuple)) {
      throw journal.diverged(
          recorded, "the tuple that it saw does not fit its record", branch.location());
    }
    journal.record(branch, peek, Event.newBuilder().setPeeked(tuple).build());
    // A replay makes the memo too, since a migration can change its key.
    calls.updateMemo(peek.memo(), tuple);
    var _ = calls.memo(peek.memo(), tuple);
    calls.checkBudget(branch);
    calls.checkAnswerBytes(branch);
    branch.past = branch.past.with(Keys.hash(tuple));
    return new Reply.Value(
        tuple.isEmpty()
            ? Optional.empty()
            : Optional.of(Decoder.TUPLE.decode(tuple, peek.asked().pattern().channel().type())));
  }

  /** What an earlier run saw here, unless a migration has changed the record so it does not fit. */
  private @Nullable ByteString remembered(Wait.Peeking peek) {
    var memo = calls.answerTo(peek.memo());
    return memo != null && fits(peek, memo.getBody()) ? memo.getBody() : null;
  }

  private boolean fits(Wait.Peeking peek, ByteString tuple) {
    return tuple.isEmpty() || interpreter.malformed().fits(peek.asked().pattern().channel(), tuple);
  }

  /** Returns the oldest committed tuple that matches, or no bytes. */
  private ByteString read(Branch branch, Wait.Peeking peek) throws PageWanted {
    if (reading == null) {
      reading = new OwnChannels(interpreter.start().getWorkflow(), false);
      reading.pageCache().readLinearizably(true);
    }
    var match =
        new Wait.Matching(
            List.of(peek.want()), List.of(peek.asked()), Wait.Form.OPTIONAL_TUPLE, false, null);
    var fit = new RecordFit(match, interpreter.malformed(), interpreter.program().hash());
    var finding = reading.match(match.wants(), fit);
    reading = null;
    MalformedTuples.requireNoneLeftOut(branch, match, finding);
    return finding.getPicksCount() == 0 ? ByteString.EMPTY : finding.getPicks(0).getTuple();
  }
}
