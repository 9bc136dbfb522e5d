package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Intent;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * The calls and timers from before the last cut of a journal, whose ends the new run has yet to
 * get.
 *
 * <p>A retry runs the timers again that it has cut off, while the old answers are there at once. So
 * that a call which was late does not count as timely, its answer waits for the timers that had
 * fired before it. The timers that had not then wait for that answer.
 */
final class OldCalls {
  private final Interpreter interpreter;
  private final JournalTail journal;
  private final ConversationState.Builder state;
  private final boolean isCut;
  private final Set<Long> calls;
  private final Set<Long> deeds;

  /**
   * @param isCut whether the run begins with a cut of events that the home had
   */
  OldCalls(
      Interpreter interpreter,
      JournalTail journal,
      ConversationState.Builder state,
      boolean isCut) {
    this.interpreter = interpreter;
    this.journal = journal;
    this.state = state;
    this.isCut = isCut;
    calls = new LinkedHashSet<>(state.getOldCallsList());
    deeds = new LinkedHashSet<>(state.getOldDeedsList());
  }

  /** Notes them, once the replay of what the cut has left is over. */
  void note() {
    var known = interpreter.calls();
    var toCome =
        known.facts().stream()
            .filter(it -> !known.isUsed(it.getCall()) || known.isAwaited(it.getCall()))
            .toList();
    boolean hasFiredTimers = toCome.stream().anyMatch(it -> known.hasFired(it.getCall()));
    calls.clear();
    deeds.clear();
    for (var call : toCome) {
      var answer = known.answerTo(call.getCall());
      if (Ledger.isDeed(call) && (answer == null || KnownCalls.isResponse(answer))) {
        deeds.add(Keys.number(call.getCall()));
      }
      if (hasFiredTimers && call.getKind() != Intent.Kind.TIMER) {
        calls.add(Keys.number(call.getCall()));
      }
    }
    store();
  }

  /** Whether an earlier run had sent this deed, and had not given it up. */
  boolean wasOut(ByteString deed) {
    return deeds.contains(Keys.number(deed));
  }

  void answered(ByteString call) {
    if (!calls.isEmpty() || !deeds.isEmpty()) {
      calls.remove(Keys.number(call));
      deeds.remove(Keys.number(call));
      store();
    }
  }

  /**
   * Whether a timer that the run now asks for must run again, since a retry has cut off all of it.
   */
  boolean restarts(CallFacts timer) {
    return state.getRestartsTimers()
        && journal.hasGrown()
        && (isCut || timer.getCutOff())
        && interpreter.calls().hasFired(timer.getCall());
  }

  /** Whether this answer or firing must wait for an older one. */
  boolean holdsBack(KnownCall ended) {
    if (calls.isEmpty()) {
      return false;
    } else if (!ended.isTimer()) {
      return isBehindATimer(ended);
    }
    var held = interpreter.calls().deliverable().first(this::isBehindATimer);
    return held != null
        && held.place < Math.min(ended.place, firstFiringOf(Objects.requireNonNull(ended.intent)));
  }

  private boolean isBehindATimer(KnownCall call) {
    if (call.answer == null
        || !KnownCalls.isResponse(call.answer)
        || !calls.contains(Keys.number(call.key))) {
      return false;
    }
    for (var branch : interpreter.tree().branches()) {
      var timer =
          branch.parkedAs > 0 && branch.waitingFor != null ? branch.waitingFor.awaitedCall() : null;
      if (timer != null
          && timer.getKind() == Intent.Kind.TIMER
          && firstFiringOf(timer) < call.place) {
        return true;
      }
    }
    return false;
  }

  private int firstFiringOf(Intent timer) {
    return interpreter.ledger().firstFiringOf(timer);
  }

  private void store() {
    state.clearOldCalls().addAllOldCalls(calls).clearOldDeeds().addAllOldDeeds(deeds);
  }
}
