package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Location;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.journal.Line;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Words the pause of a workflow whose new run departs from a deed or a reply of an earlier one. */
public final class Conflicts {
  public static final String REASON = "conflict";

  /** Part of the detail of each conflict over a reply. */
  public static final String OVER_A_REPLY = "Nothing shows which wait that reply is for";

  /** How many of the latest false claims a conflict names. */
  public static final int MAX_CAUSES = 3;

  /** So many labels and the advice fit in a detail. */
  private static final int MAX_DEEDS = 20;

  private static final int MAX_CLAIM_CHARS = 300;

  private static final String ADVICE =
      """
      Nothing was committed, and no deed was sent twice. Cancel the workflow, or settle with the \
      services what it owes, and then resume it with --waive.
      The usual cures in the program:
      - If a request names what was matched, mark its operation .question(), or use callAfterCommit.
      - Read now() before the match, and use flow.id() and an item's id in place of random().
      - Announce a race's winner with callAfterCommit, or fork the race before the match.
      - To give up after a deed, throw flow.abort(...) and do not return.""";

  private Conflicts() {}

  /** Describes a claim that has turned false. */
  public static String describe(Claim claim) {
    return Stop.clip(Descriptions.claim(claim), MAX_CLAIM_CHARS);
  }

  /**
   * Puts the matches that turned false before a conflict's detail. Only the home knows them, since
   * the rewind may be long ago.
   */
  public static Paused withCauses(Paused paused, List<String> falseClaims) {
    if (!paused.getReason().equals(REASON) || falseClaims.isEmpty()) {
      return paused;
    }
    var causes = "A match turned false: it needed " + String.join("; then ", falseClaims) + ".\n";
    return paused.toBuilder().setDetail(causes + paused.getDetail()).build();
  }

  /**
   * @param sender the branch that waits for a new deed, or null if the run has returned
   */
  static Stop of(Ledger ledger, KnownCalls calls, @Nullable Branch sender) {
    var owed = Descriptions.some(ledger.owed(), MAX_DEEDS, deed -> describe(deed, calls));
    return new Stop(
        REASON,
        "It would %s, but it owes what an earlier run has sent: %s.\n%s"
            .formatted(nextActOf(sender), owed, ADVICE));
  }

  /**
   * @param sender the branch that waits for a new deed, or null if the run has returned
   */
  static String nextActOf(@Nullable Branch sender) {
    return sender != null && sender.waitingFor instanceof Wait.Calling(var deed, _)
        ? "send the deed %s (%s)"
            .formatted(Descriptions.textOf(Descriptions.label(deed)), sender.location())
        : "commit";
  }

  /**
   * @param reply the line of one that an earlier run had got, or null for a new one
   */
  static Stop without(@Nullable Line reply, String act) {
    var which =
        reply == null
            ? "a reply that came while it repeated a timeout"
            : describe(reply) + ", which an earlier run had got";
    return overAReply("It would %s without %s.".formatted(act, which));
  }

  static Stop of(ReplyCheck.Doubt doubt, Location where) {
    var reply = describe(doubt.reply());
    return overAReply(
        doubt.isOld()
            ? "An earlier run had got %s, but this one has had other calls, reports or waits (%s)."
                .formatted(reply, where)
            : ("It would get %s, but lacks a call, report or timeout of an earlier run, or has"
                    + " added one before that run's last wait (%s).")
                .formatted(reply, where));
  }

  static Stop overAForgottenQuestion(Branch asker) {
    return new Stop(
        REASON,
        """
        It would ask %s (%s), which an earlier run may have asked. Rewinds have cut off so much \
        since then that the answer is no longer kept.
        Nothing was committed. Resume the workflow with --waive to ask such questions anew, or cancel it."""
            .formatted(
                Descriptions.textOf(Descriptions.label(asker.awaitedCall())), asker.location()));
  }

  private static Stop overAReply(String what) {
    return new Stop(
        REASON,
        """
        %s %s.
        Nothing was committed. Resume the workflow with --waive if the next wait that matches is to \
        have it. Otherwise cancel the workflow.
        The usual cures in the program:
        - Make the matches that may turn false after the last reply, or reserve their tuples.
        - Until then, keep what was matched out of requests, labels, progress and the choice of waits."""
            .formatted(what, OVER_A_REPLY));
  }

  private static String describe(Line reply) {
    return (reply.getKind() == Line.Kind.MESSAGE ? "the message " : "a tuple on ")
        + reply.getSubject();
  }

  private static String describe(CallFacts deed, KnownCalls calls) {
    var label =
        deed.getLabel().isEmpty()
            ? "a call from before the last upgrade"
            : Descriptions.textOf(deed.getLabel());
    return calls.isUsed(deed.getCall()) ? label + " (which it makes in another order)" : label;
  }
}
