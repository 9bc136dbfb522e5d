package dev.fermata.verification.simulation.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Improvisations;
import dev.fermata.verification.simulation.programs.Improvisations.Cue;
import dev.fermata.verification.simulation.programs.Improvisations.Made;
import dev.fermata.verification.simulation.programs.Improvisations.Played;
import dev.fermata.verification.simulation.programs.Improvisations.Score;
import dev.fermata.verification.simulation.programs.Improvisations.Signal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Judges the rule of rewinds. It knows what the services saw and when, when the operator waived,
 * and what the workflow returned. It knows nothing of runs, pasts or the call table.
 */
final class ImprovisationModel implements Model {
  static final String TYPE = "improvise";
  static final String RECUE = "recue";

  static WorkflowEffects recue(WorkflowEvidence ended) {
    var next = Models.input(ended, Cue.class);
    return WorkflowEffects.changing(
        List.of(
            Models.delta("cues", next.key(), Models.result(ended, Cue.class), -1),
            Models.delta("cues", next.key(), next, 1)));
  }

  @Override
  public WorkflowEffects judge(WorkflowEvidence ended) {
    if (!ended.outcome().committed()) {
      return ended.abortedWithoutReason();
    }
    var played = Models.result(ended, Played.class);
    if (ended.outcome().seenAt() < played.notBefore()) {
      ended.violates(Rule.NEVER_EARLY, "it cannot have ended before %d", played.notBefore());
    }
    judgeAnswers(ended, played.calls());
    judgeSignals(ended, played.signals());
    if (ended.waiversBy(Long.MAX_VALUE) == 0) {
      judgeDeeds(ended, played.calls());
    }
    return effects(Models.input(ended, Score.class), played);
  }

  /** This holds however the workflow ends. */
  @Override
  public void judgeRequests(WorkflowEvidence ended) {
    for (var call : ended.calls()) {
      if (slotOf(call).startsWith(Improvisations.TIME) && call.arrivedAt() < numberIn(call)) {
        ended.violates(Rule.NEVER_EARLY, "%s came before the time that it names", call);
      }
    }
    for (var ofSlot : group(deeds(ended), ImprovisationModel::slotOf).values()) {
      var rivals = firstOfEach(ofSlot, Call::subject);
      for (int earlier = 1; earlier < rivals.size(); earlier++) {
        if (ended.waiversBy(rivals.get(earlier).arrivedAt()) < earlier) {
          ended.violates(Rule.ONE_RUN, "no run makes all of %s", rivals.subList(0, earlier + 1));
        }
      }
    }
    for (var equal : group(ended.calls(), Call::subject).values()) {
      if (isTwin(equal.getFirst()) && firstOfEach(equal, Call::key).size() > 2) {
        ended.violates(Rule.SENT_ONCE, "no run has more than two of %s", equal);
      }
    }
  }

  @Override
  public boolean isOnce(WorkflowEvidence ended, Call call) {
    return call.operation().endsWith("-once");
  }

  @Override
  public boolean mayBeAskedAnew(Call call) {
    return isTwin(call) || (mayBeGivenUp(call) && !isDeed(call.operation()));
  }

  @Override
  public boolean mayBeGivenUp(Call call) {
    return call.subject().startsWith(Improvisations.HASTY);
  }

  private static void judgeAnswers(WorkflowEvidence ended, List<Made> calls) {
    var used = new HashSet<String>();
    for (var made : calls) {
      if (!made.ref().isEmpty()) {
        var call = ended.used(made.operation(), made.ref());
        if (!used.add(made.ref()) || call.stream().anyMatch(it -> !isFor(it, made))) {
          ended.violates(Rule.TRUE_RESULT, "%s has the answer of another call: %s", made, call);
        }
      }
    }
  }

  /** The run that commits has made every deed, in an order that really happened. */
  private static void judgeDeeds(WorkflowEvidence ended, List<Made> calls) {
    for (var equal : group(firstOfEach(deeds(ended), Call::key), Call::subject).values()) {
      var made = calls.stream().filter(it -> isFor(equal.getFirst(), it)).toList();
      if (made.size() < equal.size()) {
        ended.violates(Rule.ONE_RUN, "it committed with %d of %s", made.size(), equal);
      } else if (equal.getFirst().arrivedAt() < made.getFirst().after()) {
        ended.violates(Rule.ONE_RUN, "%s came too soon to be %s", equal, made);
      }
    }
  }

  /**
   * A wait ends up with a signal that was made after it had told of its timeout only as a spare
   * copy: a run had got past the last wait, and no later wait had taken it first. Only a waiver
   * excuses that, and for a signal that a later wait took, only one after the signal.
   */
  private static void judgeSignals(WorkflowEvidence ended, List<Long> signals) {
    long waivers = ended.waiversBy(Long.MAX_VALUE);
    for (int wait = 0; wait < signals.size(); wait++) {
      long signal = signals.get(wait);
      if (firstHeard(ended, wait, 0) >= signal) {
        continue;
      }
      long takenAt = firstHeard(ended, wait, signal);
      if (waivers == 0 && takenAt < firstArrival(ended, Improvisations.DONE)) {
        ended.violates(Rule.TRUE_RESULT, "wait %d has the reply %d to a later call", wait, signal);
      }
      for (int later = wait + 1; later < signals.size(); later++) {
        if (firstHeard(ended, later, signal) < takenAt && waivers == ended.waiversBy(signal)) {
          ended.violates(Rule.TRUE_RESULT, "wait %d has signal %d of wait %d", wait, signal, later);
        }
      }
    }
  }

  private static long firstHeard(WorkflowEvidence ended, int wait, long signal) {
    return firstArrival(ended, Improvisations.HEARD + wait + "=" + signal);
  }

  private static long firstArrival(WorkflowEvidence ended, String subject) {
    return ended.calls().stream()
        .filter(it -> it.subject().equals(subject))
        .mapToLong(Call::arrivedAt)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * A wait that timed out, or passed over a channel, has seen no signal beyond those that the
   * workflow takes.
   */
  private static WorkflowEffects effects(Score score, Played played) {
    var seen = new ArrayList<WorkflowEffects.Observation>();
    for (var cue : played.cues()) {
      seen.add(Models.exactly(1, new Event.Query("cues", cue.key(), Json.write(cue))));
    }
    var got = played.signals().stream().filter(madeAt -> madeAt > 0).toList();
    var taken =
        got.stream()
            .map(
                it ->
                    Models.delta("signals", score.keyOfSignal(it), new Signal(score.id(), it), -1))
            .toList();
    for (var key : Improvisations.KEYS.subList(0, score.chooses() ? 2 : 1)) {
      long copies = got.stream().filter(it -> score.keyOfSignal(it).equals(key)).count();
      boolean passedOver = key.equals(Improvisations.KEYS.getFirst()) && copies < got.size();
      if (passedOver || played.signals().contains(0L)) {
        var own = new Event.Query("signals", key, Json.write(Map.of("score", score.id())));
        seen.add(Models.exactly(copies, own));
      }
    }
    return new WorkflowEffects(seen, taken);
  }

  private static List<Call> deeds(WorkflowEvidence ended) {
    return ended.calls().stream().filter(call -> isDeed(call.operation())).toList();
  }

  private static boolean isDeed(String operation) {
    return operation.startsWith("do");
  }

  private static boolean isTwin(Call call) {
    return call.subject().startsWith(Improvisations.TWIN);
  }

  private static boolean isFor(Call call, Made made) {
    return call.operation().equals(made.operation()) && call.subject().equals(made.subject());
  }

  private static String slotOf(Call call) {
    return call.subject().substring(0, call.subject().indexOf('='));
  }

  private static long numberIn(Call call) {
    return Long.parseLong(call.subject().substring(call.subject().indexOf('=') + 1));
  }

  private static List<Call> firstOfEach(List<Call> calls, Function<Call, String> by) {
    return group(calls, by).values().stream().map(List::getFirst).toList();
  }

  private static Map<String, List<Call>> group(List<Call> calls, Function<Call, String> by) {
    return calls.stream().collect(groupingBy(by, LinkedHashMap::new, toList()));
  }
}
