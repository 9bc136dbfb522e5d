package dev.fermata.core.workflow;

import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Envelope;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Words the pause of a workflow whose new run does not make a deed of an earlier one. */
public final class Conflicts {
  public static final String REASON = "conflict";

  public static final String LATE_TUPLE = "a tuple that came after a wait had timed out";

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
    var next =
        sender != null && sender.waitingFor instanceof Wait.Calling(var deed, _)
            ? "send the deed %s (%s)"
                .formatted(Descriptions.textOf(Descriptions.label(deed)), sender.location())
            : "commit";
    var owed = Descriptions.some(ledger.owed(), MAX_DEEDS, deed -> describe(deed, calls));
    return new Stop(
        REASON,
        "It would %s, but it owes what an earlier run has sent: %s.\n%s"
            .formatted(next, owed, ADVICE));
  }

  static Stop overALateTuple(Branch reader) {
    return new Stop(
        REASON,
        """
        The match at %s would get %s. A rewind has undone that timeout, \
        and nothing shows that this is not the same wait.
        Nothing was committed. Resume the workflow with --waive if the match is to have the tuple. \
        Otherwise take the tuple away and resume it, or cancel it.
        The usual cures in the program:
        - Make a call, such as a reminder, between a wait that times out and the next one.
        - Give each wait a channel or a pattern of its own, or wait once in place of polling.
        - Make the matches that may turn false after the waits."""
            .formatted(reader.location(), LATE_TUPLE));
  }

  static Stop overALateMessage(Envelope message, Branch doubter) {
    return new Stop(
        REASON,
        """
        The message %s/%s came after a wait had timed out, and may be the reply to a later call. \
        A rewind has undone that timeout, and nothing shows which wait it is for (%s).
        Nothing was committed. Resume the workflow with --waive if the next wait is to have the \
        message. Otherwise cancel it."""
            .formatted(message.getMailbox(), message.getId(), doubter.location()));
  }

  static Stop overAnOversight(Branch sender, Intent deed) {
    return new Stop(
        REASON,
        """
        It would send the deed %s (%s) after a timeout, though that wait has passed over %s. \
        A rewind has changed the waits, and the tuple may have been this one's.
        Nothing was committed. Resume the workflow with --waive if the deed is to be sent. \
        Otherwise cancel it."""
            .formatted(
                Descriptions.textOf(Descriptions.label(deed)), sender.location(), LATE_TUPLE));
  }

  private static String describe(CallFacts deed, KnownCalls calls) {
    var label =
        deed.getLabel().isEmpty()
            ? "a call from before the last upgrade"
            : Descriptions.textOf(deed.getLabel());
    return calls.isUsed(deed.getCall()) ? label + " (which it makes in another order)" : label;
  }
}
