package dev.fermata.core.workflow;

import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Paused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Words the pause of a workflow whose new run does not make a deed of an earlier one. */
public final class Conflicts {
  public static final String REASON = "conflict";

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
            ? "send the deed %s (%s)".formatted(Descriptions.label(deed), sender.location())
            : "commit";
    var owed = Descriptions.some(ledger.owed(), MAX_DEEDS, deed -> describe(deed, calls));
    return new Stop(
        REASON,
        "It would %s, but it owes what an earlier run has sent: %s.\n%s"
            .formatted(next, owed, ADVICE));
  }

  private static String describe(CallFacts deed, KnownCalls calls) {
    var label = deed.getLabel().isEmpty() ? "a call from before the last upgrade" : deed.getLabel();
    return calls.isUsed(deed.getCall()) ? label + " (which it makes in another order)" : label;
  }
}
