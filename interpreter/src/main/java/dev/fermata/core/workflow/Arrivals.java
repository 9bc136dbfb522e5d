package dev.fermata.core.workflow;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the tuples that matches wait for, among each other and among the answers, messages and
 * timers that the home has recorded. A tuple came at the position of its commit, and the home gives
 * a position to each input that comes while a match may wait.
 */
record Arrivals(Interpreter interpreter, KnownCalls calls, Function<Branch, SpaceReader> readers) {
  /** For an earlier release's answers. They follow its tuples, which have no positions either. */
  private static final Position BEFORE_THE_UPGRADE = Position.newBuilder().setCounter(1).build();

  /**
   * Returns the branch that is to read the space now. It is null if a recorded input comes first,
   * or if all have turned out to be blocked.
   *
   * @param reader the first that is not known to be blocked
   */
  @Nullable Branch next(Branch reader) throws PageWanted {
    var message = interpreter.mailroom().due();
    var input = message == null ? nextAnswer() : message;
    boolean goesByPosition = blocks(reader);
    if ((interpreter.ledger().isInDebt() || isCatchingUp()) && message == null && !isATimerNext()) {
      input = null; // An old answer could cancel the branch that is to make an owed deed.
    }
    boolean isStamped = input != null && input.hasCameAt();
    if (!(goesByPosition && isStamped) && yieldsToNews(reader, message)) {
      return null;
    } else if (!goesByPosition || !(isStamped || interpreter.hasWaited)) {
      return reader;
    }

    return firstBefore(input);
  }

  /** Just after a retry the old inputs are older than the tuples that have replaced others. */
  private boolean isCatchingUp() {
    return !interpreter.hasRested && interpreter.conversation().isBehind();
  }

  /** Returns the branch whose tuples came first, unless that was after this input. */
  private @Nullable Branch firstBefore(@Nullable Answer input) throws PageWanted {
    var first = firstToHaveTuples();
    if (first != null && unblocksRivalsOf(first)) {
      first = firstToHaveTuples();
    }
    if (first == null) {
      return null;
    }
    var cameAt = Objects.requireNonNull(first.tuplesCameAt);
    if (input != null && cameBefore(input, cameAt)) {
      return null;
    }
    if (mayHaveBeenBeaten(first, input)) {
      interpreter.conversation().refuseUnknownOrder(first, matchOf(first));
    }
    interpreter.latestTuple = SerialOrder.later(interpreter.latestTuple, cameAt);
    first.tuplesCameAt = null;
    return first;
  }

  /**
   * A shard knows only when the first and the last of equal tuples came. Returns whether a rival
   * input came between those two, while the branch needs one of the copies in between.
   */
  private boolean mayHaveBeenBeaten(Branch first, @Nullable Answer input) throws PageWanted {
    var latest = readers.apply(first).arrival(true);
    if (latest == null || latest.equals(first.tuplesCameAt)) {
      return false;
    }
    return (input != null && cameBefore(input, latest))
        || interpreter.queues().onSpace().stream()
            .filter(it -> !wantsTheSame(it, first))
            .anyMatch(
                it -> it.tuplesCameAt != null && SerialOrder.isBefore(it.tuplesCameAt, latest));
  }

  private static boolean wantsTheSame(Branch one, Branch other) {
    return matchOf(one).digest() == matchOf(other).digest();
  }

  private static Wait.Matching matchOf(Branch reader) {
    return (Wait.Matching) Objects.requireNonNull(reader.waitingFor);
  }

  /**
   * An input whose position is not known has still come before those that were recorded later. One
   * with a position goes by that alone, since a message may be recorded long after it got its own.
   */
  private boolean cameBefore(Answer input, Position tuple) {
    if (input.hasCameAt() && !input.getCameAt().equals(SerialOrder.UNKNOWN)) {
      return SerialOrder.isBefore(input.getCameAt(), tuple);
    }
    int place = calls.placeOf(input.getCall());
    Predicate<Answer> showsIt =
        it ->
            it.hasCameAt()
                && SerialOrder.isBefore(it.getCameAt(), tuple)
                && calls.placeOf(it.getCall()) >= place;
    return interpreter.mailroom().undelivered().stream().anyMatch(showsIt)
        || calls.deliverable().first(it -> it.answer != null && showsIt.test(it.answer)) != null;
  }

  /**
   * A blocked match may have read before its tuple came, and this one after its own later one did.
   * So the blocked ones read once more after each tuple that is newer than all before.
   */
  private boolean unblocksRivalsOf(Branch first) {
    if (!SerialOrder.isBefore(interpreter.seenUpTo, Objects.requireNonNull(first.tuplesCameAt))) {
      return false;
    }
    var own = patternsOf(first);
    for (var branch : interpreter.queues().onSpace()) {
      if (branch.tuplesCameAt != null) {
        interpreter.seenUpTo = SerialOrder.later(interpreter.seenUpTo, branch.tuplesCameAt);
      } else if (blocks(branch) && branch.blockedOn != null) {
        branch.blockedOn = null;
        patternsOf(branch).stream()
            .filter(it -> !own.contains(it))
            .forEach(interpreter.channels().pageCache()::forget);
      }
    }
    return true;
  }

  private static List<Pattern> patternsOf(Branch reader) {
    return matchOf(reader).wants().stream().map(Want::pattern).toList();
  }

  /** Another branch may have taken what one had found, so the first is looked at afresh. */
  private @Nullable Branch firstToHaveTuples() throws PageWanted {
    while (true) {
      Branch first = null;
      Position earliest = null;
      for (var branch : interpreter.queues().onSpace()) {
        if (!blocks(branch) || branch.blockedOn != null) {
          continue;
        }
        var cameAt = branch.tuplesCameAt == null ? look(branch) : branch.tuplesCameAt;
        if (cameAt != null && (earliest == null || SerialOrder.isBefore(cameAt, earliest))) {
          first = branch;
          earliest = cameAt;
        }
      }
      if (first == null || Objects.equals(look(first), earliest)) {
        return first;
      }
      // Its rivals for that tuple fare no better, and each would take another round.
      for (var rival : interpreter.queues().onSpace()) {
        if (Objects.equals(rival.tuplesCameAt, earliest) && wantsTheSame(rival, first)) {
          rival.tuplesCameAt = first.tuplesCameAt;
        }
      }
    }
  }

  private @Nullable Position look(Branch branch) throws PageWanted {
    branch.tuplesCameAt = readers.apply(branch).arrival(false);
    return branch.tuplesCameAt;
  }

  /**
   * Whether an input without a position goes before this read: a message, or an answer that may
   * decide the reader's choice. No match was waiting when it came.
   */
  private boolean yieldsToNews(Branch reader, @Nullable Answer message) {
    if (!(reader.waitingFor instanceof Wait.Matching match) || match.hasExpired()) {
      return false;
    }
    var answered = calls.deliverable().nextBranch();
    return interpreter.mailroom().hasMailFor(match)
        || (message != null && match.blocking())
        || (answered != null
            && answered.awaitedCall().getKind() != Intent.Kind.TIMER
            && match.wants().getLast().alternative() > 1
            && !match.wants().stream().allMatch(Want::shared));
  }

  private boolean isATimerNext() {
    var answered = calls.deliverable().nextBranch();
    return answered != null && answered.awaitedCall().getKind() == Intent.Kind.TIMER;
  }

  private @Nullable Answer nextAnswer() {
    var answered = calls.deliverable().nextBranch();
    var answer = answered == null ? null : calls.answerTo(answered.awaitedCall().getCall());
    return answer == null || answer.hasCameAt() || interpreter.start().getKeepsTranscript()
        ? answer
        : answer.toBuilder().setCameAt(BEFORE_THE_UPGRADE).build();
  }

  private static boolean blocks(Branch branch) {
    return branch.waitingFor instanceof Wait.Matching match && match.blocking();
  }
}
