package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.journal.Line;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a rewound run its inputs in the order of the {@link OldLines}. A restarted timer really
 * runs, and what came after it waits. This only avoids pauses: safety rests on {@link ReplyCheck}.
 *
 * <p>Invariant: it holds an input back only for a running timer or an open call.
 */
final class InputOrder {
  sealed interface Turn {
    /** Nothing may happen now. */
    Turn NOBODY = new Nobody();

    record Nobody() implements Turn {}

    record ToAnswer(Branch branch) implements Turn {}

    record ToReceive(Answer message) implements Turn {}

    /** The branch learns nothing, but a tuple that it would get counts as held back. */
    record ToPeek(Branch branch) implements Turn {}

    record ToRekey(Ledger.Move move) implements Turn {}

    /**
     * @param line what the match had found before, or null if it is to leave all old tuples alone
     */
    record ToRead(Branch branch, @Nullable Line line) implements Turn {}
  }

  private final Interpreter interpreter;
  private final KnownCalls calls;
  private final Transcript transcript;
  private final OldLines old;
  private final Inputs inputs;
  private final Arrivals arrivals;

  InputOrder(Interpreter interpreter, KnownCalls calls, Arrivals arrivals) {
    this.arrivals = arrivals;
    this.interpreter = interpreter;
    this.calls = calls;
    transcript = interpreter.transcript();
    old = transcript.old();
    inputs = interpreter.inputs();
  }

  /**
   * Returns whose turn it is, or null if the run follows no old line, so that nothing is held back.
   *
   * @param polls whether matches that do not wait have kept all others waiting for long enough
   */
  @Nullable Turn next(boolean polls) throws PageWanted {
    while (!old.isEmpty() && old.get(0).getKind() == Line.Kind.NOTE) {
      old.drop(1);
    }
    if (old.isEmpty()) {
      return null;
    }

    transcript.isOnTrack = true;
    var first = old.get(0);
    var looker = interpreter.queues().nextToRead(it -> !Inputs.listens(it.waitingFor));
    var turn = toRepeat(first);
    boolean isDue =
        inputs.looks >= first.getLooks()
            && (polls || (turn != null && first.getKind() == Line.Kind.MATCH));
    if (turn == null && (looker == null || isDue)) {
      turn = toGetPast(first);
      transcript.isOnTrack &= turn != null;
    }
    if (looker != null && (!isDue || turn instanceof Turn.Nobody)) {
      return new Turn.ToRead(looker, null);
    }

    // The input may cancel a branch, whose call must have taken over its equal by then.
    int place =
        first.getCall().isEmpty()
            ? calls.placeOf(interpreter.lastAnswer) + 1
            : calls.placeOf(first.getCall());
    var takeover =
        turn == null || turn instanceof Turn.ToRekey
            ? null
            : interpreter.ledger().nextTakeover(place);
    return takeover == null ? turn : new Turn.ToRekey(takeover);
  }

  /** The run is not at the next line. It may get there yet, or may skip it if it is a hint. */
  private @Nullable Turn toGetPast(Line first) throws PageWanted {
    int place = calls.placeOf(first.getCall());
    var takeover = interpreter.ledger().nextTakeover(place > 0 ? place : Integer.MAX_VALUE);
    if (takeover != null) {
      return new Turn.ToRekey(takeover);
    }
    var reader = listener(it -> !old.hasAMatchOf(it.waitName) && !yieldsToMail(it));
    if (reader == null) {
      return toSkipHints();
    }
    // Hints that the run never comes to must not favour all later reads.
    boolean isBeyondThem = transcript.hasCaughtUp() || transcript.goesByPositions();
    return isBeyondThem && old.find(this::isWithinReach) < 0 ? null : reader;
  }

  private boolean isWithinReach(Line hint) {
    return hint.getKind() == Line.Kind.MATCH
        ? inputs.waiterFor(hint) != null
        : calls.isAwaited(hint.getCall()) || interpreter.ledger().hasTakeovers();
  }

  private @Nullable Turn toSkipHints() throws PageWanted {
    boolean skipsAnAnswer = false;
    for (int i = 0; i < old.size(); i++) {
      if (i > OldLines.MAX_SKIPPED) {
        old.drop(1);
        i--;
      }
      var line = old.get(i);
      if (old.isBinding(line) && skipsAnAnswer && awaitsANewCall(_ -> true)) {
        // That may stand for the call that is not made again, and so comes before this line.
        return old.hasReplies() && awaitsANewCall(Intent::hasPrepares) ? newAnswers() : news();
      }

      var takeover = interpreter.ledger().nextTakeover(calls.placeOf(line.getCall()));
      var turn = takeover == null ? toRepeat(line) : new Turn.ToRekey(takeover);
      if (turn != null) {
        return turn;
      } else if (old.isBinding(line)) {
        return answer(it -> !it.isTimer() && !old.has(it.key));
      }
      skipsAnAnswer |= line.getKind() == Line.Kind.ANSWER;
    }
    return null;
  }

  /** Returns null if the run is not at this line. */
  private @Nullable Turn toRepeat(Line line) throws PageWanted {
    return switch (line.getKind()) {
      case ANSWER -> toAnswer(line);
      case TIMER -> toFire(line);
      case MESSAGE ->
          inputs.repeats(line, null) ? message(it -> it.getCall().equals(line.getCall())) : null;
      case MATCH -> {
        var reader = inputs.waiterFor(line);
        boolean isThere = reader != null && (!old.isBinding(line) || inputs.repeats(line, reader));
        yield reader != null && isThere && (reader.blockedOn == null || reader.hasPassedOver)
            ? new Turn.ToRead(reader, line)
            : null;
      }
      case NOTE, UNRECOGNIZED -> null;
    };
  }

  private @Nullable Turn toAnswer(Line line) {
    var caller = calls.userOf(line.getCall());
    return caller != null && calls.isDeliverable(line.getCall()) ? new Turn.ToAnswer(caller) : null;
  }

  private @Nullable Turn toFire(Line line) throws PageWanted {
    var sleeper = inputs.waiterFor(line);
    boolean isSame = sleeper != null && inputs.repeats(line, sleeper);
    if (sleeper == null || (!isSame && old.hasReplies())) {
      return null;
    }

    // If nobody knows of the timeout, or it was another conversation's, the waits listen again.
    transcript.isOnTrack = isSame;
    if (isSame) {
      transcript.passedTheHold();
    }
    var timer = sleeper.awaitedCall();
    int firedAt =
        calls.isDeliverable(timer.getCall()) ? calls.placeOf(timer.getCall()) : Integer.MAX_VALUE;
    boolean hasNewTimers = !isSame || (inputs.timers() > line.getTimers() && !old.hasReplies());
    Predicate<KnownCall> isEarlier =
        it -> it.place < firedAt && transcript.isNew(it.key) && (hasNewTimers || !it.isTimer());
    var turn =
        isSame && line.getTold()
            ? holdBackNewReplies()
            : newReply(calls.deliverable().first(isEarlier.or(it -> it.place == firedAt)));
    turn = turn == null ? answer(isEarlier) : turn;
    if (turn != null) {
      return turn;
    }
    return firedAt < Integer.MAX_VALUE ? new Turn.ToAnswer(sleeper) : waiting();
  }

  private @Nullable Turn holdBackNewReplies() {
    if (message(it -> !old.has(it.getCall())) != null) {
      transcript.holdBack();
    }
    var listener = interpreter.queues().nextToRead(it -> Inputs.listens(it.waitingFor));
    return listener == null ? null : new Turn.ToPeek(listener);
  }

  /** Lets in new replies, timers, new answers and revivals, and holds back the rest. */
  private Turn news() throws PageWanted {
    Predicate<KnownCall> passes = it -> it.isTimer() || it.isGivenUp() || transcript.isNew(it.key);
    transcript.isOnTrack = false;
    var turn = newReply(calls.deliverable().first(passes));
    return Objects.requireNonNullElseGet(turn == null ? answer(passes) : turn, this::waiting);
  }

  /**
   * A released prepare is made anew, and may be slower than it was. A timer that beat it would keep
   * the run from its old replies. Its own timeout ends this wait.
   */
  private Turn newAnswers() {
    var turn = answer(it -> !it.isTimer() && (it.isGivenUp() || transcript.isNew(it.key)));
    return Objects.requireNonNullElseGet(turn, this::waiting);
  }

  /** Before the run waits, each call must have its key, or it would not be sent. */
  private Turn waiting() {
    var takeover = interpreter.ledger().nextTakeover(Integer.MAX_VALUE);
    return takeover == null ? Turn.NOBODY : new Turn.ToRekey(takeover);
  }

  /** Lets in the earliest new message or tuple, unless that has come after this call's answer. */
  private @Nullable Turn newReply(@Nullable KnownCall answered) throws PageWanted {
    int place = answered == null ? Integer.MAX_VALUE : answered.place;
    var turn = message(it -> !old.has(it.getCall()) && calls.placeOf(it.getCall()) < place);
    var answer = answered != null && transcript.goesByPositions() ? answered.answer : null;
    var input = turn instanceof Turn.ToReceive(var message) ? message : answer;
    if (turn instanceof Turn.ToReceive(var message) && !message.hasCameAt()) {
      return turn;
    }

    var reader = arrivals.firstBefore(input, true);
    var cameAt = input == null ? null : input.getCameAt();
    cameAt = reader == null ? cameAt : arrivals.of(reader, true);
    boolean isNew = reader != null || turn != null;
    if (isNew && cameAt != null && releasesTuplesBefore(cameAt)) {
      return newReply(answered);
    } else if (reader != null) {
      return new Turn.ToRead(reader, null);
    }
    return turn == null ? listener(it -> it.tuplesCameAt == null) : turn;
  }

  /**
   * A new input must not pass an older tuple that is kept from its open wait, so that tuple's hint
   * is dropped. Returns whether there was one.
   */
  private boolean releasesTuplesBefore(Position input) throws PageWanted {
    for (int i = 0; !old.hasReplies() && i < old.size(); i++) {
      var hint = old.get(i);
      var reader = hint.getPicksCount() > 0 ? inputs.waiterFor(hint) : null;
      var cameAt = reader != null && reader.hasPassedOver ? arrivals.of(reader, false) : null;
      if (cameAt != null && SerialOrder.isBefore(cameAt, input)) {
        var _ = old.remove(i);
        interpreter.queues().readAgain();
        return true;
      }
    }
    return false;
  }

  private @Nullable Turn listener(Predicate<Branch> test) {
    var reader =
        interpreter.queues().nextToRead(it -> Inputs.listens(it.waitingFor) && test.test(it));
    return reader == null ? null : new Turn.ToRead(reader, null);
  }

  private @Nullable Turn message(Predicate<Answer> test) {
    var messages = interpreter.mailroom().undelivered().stream();
    return messages.filter(test).findFirst().map(Turn.ToReceive::new).orElse(null);
  }

  private @Nullable Turn answer(Predicate<KnownCall> test) {
    var call = calls.deliverable().first(test);
    return call == null ? null : new Turn.ToAnswer(Objects.requireNonNull(call.waiter));
  }

  private boolean yieldsToMail(Branch branch) {
    var mailroom = interpreter.mailroom();
    return (branch.waitingFor instanceof Wait.Matching it && mailroom.hasMailFor(it))
        || (mailroom.due() != null && transcript.hasCaughtUp());
  }

  private boolean isNewOrSentAgain(ByteString call) {
    return transcript.isNew(call)
        || !calls.isRecorded(call)
        || (old.has(call) && !calls.isDeliverable(call));
  }

  private boolean awaitsANewCall(Predicate<Intent> test) {
    return interpreter.tree().branches().stream()
        .anyMatch(
            it ->
                it.waitingFor instanceof Wait.Calling(Intent call, _)
                    && test.test(call)
                    && isNewOrSentAgain(call.getCall())
                    && !interpreter.ledger().holdsBack(call));
  }
}
