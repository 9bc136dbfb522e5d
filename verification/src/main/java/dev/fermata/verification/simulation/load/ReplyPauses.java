package dev.fermata.verification.simulation.load;

import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Improvisations.Score;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether an improvisation has a reason to be paused over a reply, from what the clients
 * have submitted.
 *
 * <p>Such a pause needs a signal that can be the reply, and a change that can make a run differ
 * from an earlier one. Each change excuses one pause, so the pauses are counted.
 */
final class ReplyPauses {
  private final List<Submission> recues = new ArrayList<>();
  private final Map<Integer, Integer> signalsByScore = new HashMap<>();
  private final Map<Submission, Integer> waivedPauses = new HashMap<>();

  void onSubmitted(Submission order) {
    if (order.submission.type().equals(ImprovisationModel.RECUE)) {
      recues.add(order);
    } else if (order.submission.type().equals(Event.Submission.TRANSACTION)) {
      Json.parse(order.submission.input())
          .findValues("score")
          .forEach(it -> signalsByScore.merge(it.asInt(), 1, Integer::sum));
    }
  }

  /** Counts a pause that a waiver has ended, and returns whether it had a change of its own. */
  boolean countWaived(Submission order) {
    return waivedPauses.merge(order, 1, Integer::sum) <= reasons(order);
  }

  boolean hasReason(Submission order) {
    return reasons(order) > 0;
  }

  private long reasons(Submission order) {
    if (!order.submission.type().equals(ImprovisationModel.TYPE)) {
      return 0;
    }
    var score = Json.parse(order.submission.input(), Score.class);
    int signals = signalsByScore.getOrDefault(score.id(), 0);
    // A second signal is a change too, since it can go to a wait that had timed out.
    return signals == 0 ? 0 : signals - 1 + (Composer.isSteady(score) ? 0 : recuesDuring(order));
  }

  private long recuesDuring(Submission order) {
    return recues.stream()
        .map(Submission::outcome)
        .filter(it -> it == null || it.seenAt() >= order.submission.beganAt())
        .count();
  }
}
