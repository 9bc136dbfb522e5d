package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ConversationState;
import dev.fermata.core.schema.Intent;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The calls and timers from before the last cut of a journal, whose ends the new run has yet to
 * get.
 *
 * <p>A retry runs a timer again if something different has reached its branch, or if its old firing
 * would beat a new call at once. The old answers are there at once too. So that a call which was
 * late does not count as timely, its answer waits for the timers that had fired before it. The
 * timers that had not then wait for that answer.
 *
 * <p>The answers of all runs share one order. A call or timer that a retry has added follows the
 * firings of the runs before it, but has not lost against them, so only later firings count for it.
 */
final class OldCalls {
  private final Interpreter interpreter;
  private final ConversationState.Builder state;
  private final Set<Long> calls;
  private final Set<Long> deeds;
  private boolean hasChanged;

  OldCalls(Interpreter interpreter, ConversationState.Builder state) {
    this.interpreter = interpreter;
    this.state = state;
    calls = new LinkedHashSet<>(state.getOldCallsList());
    deeds = new LinkedHashSet<>(state.getOldDeedsList());
  }

  /**
   * Notes them, once the replay of what the cut has left is over.
   *
   * @param isRetry whether a false match has caused the cut. After any other, a fired timer stays
   *     fired
   */
  void note(boolean isRetry) {
    var known = interpreter.calls();
    var toCome =
        known.facts().stream()
            .filter(it -> !known.isUsed(it.getCall()) || known.isAwaited(it.getCall()))
            .toList();
    boolean hasFiredTimers = toCome.stream().anyMatch(it -> known.hasFired(it.getCall()));
    calls.clear();
    deeds.clear();
    for (var call : toCome) {
      if (Ledger.isDeed(call)) {
        deeds.add(Keys.number(call.getCall()));
      }
      boolean isCutOffFiring =
          isRetry && known.hasFired(call.getCall()) && !known.isUsed(call.getCall());
      if (hasFiredTimers && (call.getKind() != Intent.Kind.TIMER || isCutOffFiring)) {
        calls.add(Keys.number(call.getCall()));
      }
    }
    hasChanged = true;
  }

  /**
   * Whether an earlier run had sent this deed. One that it had given up may be sent again under its
   * key.
   */
  boolean wasOut(ByteString deed) {
    return deeds.contains(Keys.number(deed));
  }

  void answered(ByteString call) {
    if (calls.isEmpty() && deeds.isEmpty()) {
      return;
    }
    boolean wasOld = calls.remove(Keys.number(call));
    if (deeds.remove(Keys.number(call)) || wasOld) {
      hasChanged = true;
    }
  }

  boolean exist() {
    return !calls.isEmpty();
  }

  /**
   * Whether the branch waits for a timer whose old firing would beat a call or timer that was added
   * after it: by this run, or by an earlier one that has restarted the timer for that reason.
   */
  boolean mustRunAgain(Branch branch) {
    var timer = branch.awaitedCall();
    var known = interpreter.calls();
    if (timer.getKind() != Intent.Kind.TIMER) {
      return false;
    } else if (calls.contains(Keys.number(timer.getCall())) && awaited().anyMatch(this::isNew)) {
      return true;
    }
    int firing = known.placeOf(timer.getCall());
    return !known.restartsOf(timer.getCall()).isEmpty()
        && known.isRecorded(interpreter.ledger().restart(branch, timer).key())
        && awaited().anyMatch(it -> placeOfPriorFiring(it.getCall()) >= firing);
  }

  private boolean isNew(Intent call) {
    return !calls.contains(Keys.number(call.getCall()))
        && (call.getKind() != Intent.Kind.TIMER || firstFiringOf(call) == Integer.MAX_VALUE);
  }

  /**
   * Returns a test by which to pass over the answers and firings that must wait for an older one.
   * It holds until the run next moves, so a wide fork is searched once and not for each of its
   * answers.
   */
  Predicate<KnownCall> heldBack() {
    var next = calls.isEmpty() ? null : interpreter.calls().deliverable().first(_ -> true);
    if (next == null || !calls.contains(Keys.number(next.key))) {
      return _ -> false; // Only an earlier answer could hold that one back.
    }
    var firstFirings = new HashMap<Integer, Integer>();
    Predicate<KnownCall> isBehindATimer =
        call ->
            endedAfter(
                call,
                firstFirings.computeIfAbsent(
                    placeOfPriorFiring(call.key), this::firstAwaitedFiringAfter));
    var held = interpreter.calls().deliverable().first(isBehindATimer);
    if (held == null || held.isTimer()) {
      return isBehindATimer;
    }
    return isBehindATimer.or(
        ended ->
            ended.isTimer()
                && !calls.contains(Keys.number(ended.key))
                && held.place
                    < Math.min(ended.place, firstFiringOf(Objects.requireNonNull(ended.intent))));
  }

  /** Whether this is an old call that first ended after that place in the order of answers. */
  private boolean endedAfter(KnownCall call, int place) {
    boolean hasEnded =
        call.hasFired() || (call.answer != null && KnownCalls.isResponse(call.answer));
    return hasEnded
        && calls.contains(Keys.number(call.key))
        && place
            < (call.isTimer() ? firstFiringOf(Objects.requireNonNull(call.intent)) : call.place);
  }

  private int firstAwaitedFiringAfter(int place) {
    return awaited()
        .filter(it -> it.getKind() == Intent.Kind.TIMER)
        .mapToInt(it -> interpreter.ledger().firstFiringOf(it, place))
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private int placeOfPriorFiring(ByteString call) {
    var facts = interpreter.calls().factsOf(call);
    return facts == null ? 0 : interpreter.calls().placeOf(facts.getPriorFiring());
  }

  private Stream<Intent> awaited() {
    return interpreter.tree().branches().stream()
        .filter(it -> it.parkedAs > 0)
        .flatMap(it -> Stream.ofNullable(Objects.requireNonNull(it.waitingFor).awaitedCall()));
  }

  private int firstFiringOf(Intent timer) {
    return interpreter.ledger().firstFiringOf(timer);
  }

  /** Writes them into the state. That copies them all, so it is not done for each answer. */
  void store() {
    if (hasChanged) {
      state.clearOldCalls().addAllOldCalls(calls).clearOldDeeds().addAllOldDeeds(deeds);
      hasChanged = false;
    }
  }
}
