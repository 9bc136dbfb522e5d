package dev.fermata.verification.simulation.load;

import dev.fermata.core.schema.Paused;
import dev.fermata.core.workflow.Conflicts;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Correspondence.Habit;
import dev.fermata.verification.simulation.programs.Improvisations.Score;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a workflow has a reason to be paused over a reply, from what the clients have
 * submitted and the services have posted.
 *
 * <p>Such a pause needs something that can be the reply, and a change that can make a run differ
 * from an earlier one. Each change excuses one pause, so the pauses are counted.
 */
final class ReplyPauses {
  /**
   * These match a tuple that rivals change, then make a deed, and commit what they have matched.
   */
  private static final Set<String> MATCH_BEFORE_A_DEED = Set.of("bump", Participants.TYPE);

  private final Services services;
  private final List<Submission> orders = new ArrayList<>();
  private final Map<Integer, Integer> signalsByScore = new HashMap<>();
  private final Map<Submission, Integer> endedPauses = new HashMap<>();

  ReplyPauses(Services services) {
    this.services = services;
  }

  static boolean isOverAReply(Paused paused) {
    return isOverAChange(paused) || paused.getDetail().contains(Conflicts.OVER_A_REPLY);
  }

  /** Whether the workflow was paused in place of a retry, and not during one. */
  static boolean isOverAChange(Paused paused) {
    return paused.getDetail().contains(Conflicts.OVER_A_CHANGE);
  }

  void onSubmitted(Submission order) {
    orders.add(order);
    if (order.submission.type().equals(Event.Submission.TRANSACTION)) {
      Json.parse(order.submission.input())
          .findValues("score")
          .forEach(it -> signalsByScore.merge(it.asInt(), 1, Integer::sum));
    }
  }

  /** Counts a pause that an operator has ended, and returns whether it had a change of its own. */
  boolean countEnded(Submission order, Paused paused) {
    return endedPauses.merge(order, 1, Integer::sum) <= reasons(order, paused);
  }

  boolean hasReason(Submission order, Paused paused) {
    return isOverAReply(paused) && reasons(order, paused) > 0;
  }

  private long reasons(Submission order, Paused paused) {
    var type = order.submission.type();
    if (type.equals(ImprovisationModel.TYPE)) {
      return reasons(order, Json.parse(order.submission.input(), Score.class));
    } else if (type.equals(CorrespondenceModel.TYPE)) {
      // If only silences have come, any change retries it, and a late letter can then pause it.
      var habit = Json.parse(order.submission.input(), Habit.class);
      return habit.usesTheCue() || !isOverAChange(paused) ? recuesDuring(order) : 0;
    } else if (type.equals(Repairs.TYPE)) {
      // One that loses its permit to another is rerun past its calls, and so is sealed.
      boolean isAtAPost =
          paused.getDetail().contains("It would get the answer to")
              && services.hasPostedForADeedOf(order.id);
      return isAtAPost
          ? during(order).stream().filter(it -> it.submission.type().equals(type)).count()
          : 0;
    }
    return MATCH_BEFORE_A_DEED.contains(type) && services.hasPostedForADeedOf(order.id)
        ? during(order).size()
        : 0;
  }

  private long reasons(Submission order, Score score) {
    int signals = signalsByScore.getOrDefault(score.id(), 0);
    boolean mayHaveAReply = signals > 0 || services.hasPostedForADeedOf(order.id);
    // A signal is a change too, since it can undo a timeout.
    return mayHaveAReply ? recuesDuring(order) + signals : 0;
  }

  private long recuesDuring(Submission order) {
    return during(order).stream()
        .filter(it -> it.submission.type().equals(ImprovisationModel.RECUE))
        .count();
  }

  /** The other workflows that may have committed since this one began. */
  private List<Submission> during(Submission order) {
    return orders.stream().filter(it -> it != order && !hasEndedBefore(it, order)).toList();
  }

  private static boolean hasEndedBefore(Submission other, Submission order) {
    var outcome = other.outcome();
    return outcome != null && outcome.seenAt() < order.submission.beganAt();
  }
}
