package dev.fermata.core.workflow;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Acceptance;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.Ruling;
import dev.fermata.core.schema.journal.Event;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pause of a workflow whose match has changed since a reply, and what an operator has decided
 * about it. If only the commit would differ, the pause names all of that difference, and can be
 * accepted. A long difference is shown and accepted in parts, with a pause for each.
 *
 * <p>Invariant: an acceptance holds only for the difference that was shown, or else for the very
 * changes of matches that had caused it. The second is for a busy counter that is matched after the
 * last reply. That needs no operator, and would make the commit differ again at each try.
 */
final class PauseOverAChange {
  /** So much of a difference fits in a pause's detail, beside its causes and its advice. */
  private static final int MAX_PART_CHARS = 2_000;

  private static final int MAX_CAUSES_CHARS = 1_000;

  private static final String ACCEPT_ALL =
      "- Resume it with --accept if the replies also hold for the new values. What it matches after"
          + " its last reply can still change, as in any workflow.\n";

  private static final String ACCEPT_A_PART =
      "- Resume it with --accept if the replies also hold for the new values. It then pauses again"
          + " and shows the next part, and commits once all parts are accepted.\n";

  private final KnownCalls calls;
  private final ByteString waiver;

  /** The memo that holds an {@link Acceptance}. Each pause that offers one replaces it. */
  private final ByteString offer;

  /** Empty if nothing can be accepted. */
  private final String difference;

  private final long findings;

  /**
   * @param original the replay of the run as it was
   * @param old the replay for whose commit the replies were given
   * @param changed the replay with today's tuples, or null unless only its ending differs
   */
  PauseOverAChange(History history, Replay original, Replay old, @Nullable Replay changed) {
    calls = original.interpreter().calls();
    waiver = Seal.keyOfARetryWaiver(history.getStart(), history.getConversation());
    offer = Keys.lasting(history.getStart().getSecret(), "offer to accept", 0);
    difference = changed == null ? "" : CommitDifference.between(old, changed);
    findings = changed == null ? 0 : hashOfChanges(old.events(), changed.events());
  }

  /** Whether an operator has accepted all of this change. */
  boolean isAccepted() {
    var accepted = accepted();
    return !difference.isEmpty()
        && accepted.getIsWhole()
        && (accepted.getDifference() == hashOfDifference() || accepted.getFindings() == findings);
  }

  /** What the pause had offered to waive, or null unless an operator has waived it. */
  @Nullable RetryTerms waived() {
    var memo = calls.answerTo(waiver);
    return memo != null && calls.isWaived(waiver)
        ? Stored.parse(RetryTerms.parser(), memo.getBody().toByteArray())
        : null;
  }

  /**
   * @param progress the run's own
   * @param toWaive what {@link #waived} is to return after a waiver
   */
  Ruling.Builder ruling(
      Collection<Rereading.Change> changes, Progress.Builder progress, RetryTerms toWaive) {
    progress.addOwed(waiver).addIntents(memo(waiver).setRequest(toWaive.toByteString()));
    var paused = Paused.newBuilder().setReason(Conflicts.REASON);
    var shown = "";
    var advice = "";
    if (!difference.isEmpty()) {
      var accepted = accepted();
      int from = accepted.getDifference() == hashOfDifference() ? accepted.getShownChars() : 0;
      int until = endOfPart(from);
      var terms = Acceptance.newBuilder().setDifference(hashOfDifference()).setFindings(findings);
      terms.setShownChars(until).setIsWhole(until == difference.length());
      progress.addIntents(memo(offer).setRequest(terms.build().toByteString()));
      // These facts take back the mark of the last acceptance.
      progress.addFactsBuilder().setCall(offer).setKind(Intent.Kind.MEMO);
      paused.setAcceptance(offer);
      shown = part(from, until);
      advice = terms.getIsWhole() ? ACCEPT_ALL : ACCEPT_A_PART;
    }
    var detail = detail(shown + causes(changes), advice);
    invariant(detail.length() <= Stop.MAX_DETAIL_CHARS, "a pause is too long to be shown whole");
    return Ruling.newBuilder()
        .setPause(
            Ruling.Pause.newBuilder().setProgress(progress).setPaused(paused.setDetail(detail)));
  }

  /** What an operator has accepted since the last pause, which may be nothing. */
  private Acceptance accepted() {
    var memo = calls.answerTo(offer);
    return memo != null && calls.isWaived(offer)
        ? Stored.parse(Acceptance.parser(), memo.getBody().toByteArray())
        : Acceptance.getDefaultInstance();
  }

  private long hashOfDifference() {
    return Keys.hash(ByteString.copyFromUtf8(difference));
  }

  /** Leaves out the events' numbers, which a rerun of later matches may have moved. */
  private static long hashOfChanges(List<Event> old, List<Event> changed) {
    invariant(old.size() == changed.size(), "replays that say the same differ in length");
    long hash = 0;
    for (int i = 0; i < old.size(); i++) {
      long was = Inputs.hashOf(old.get(i).getDigest(), old.get(i).getFinding());
      long now = Inputs.hashOf(changed.get(i).getDigest(), changed.get(i).getFinding());
      if (old.get(i).hasFinding() && was != now) {
        hash = Keys.mix(Keys.mix(hash, was), now);
      }
    }
    return hash;
  }

  /** A part ends with a line, unless one line is too long for it. */
  private int endOfPart(int from) {
    int most = Math.min(from + MAX_PART_CHARS, difference.length());
    int afterALine = difference.lastIndexOf('\n', most - 1) + 1;
    if (afterALine > from) {
      return afterALine;
    }
    return Character.isLowSurrogate(difference.charAt(most)) ? most - 1 : most;
  }

  private String part(int from, int until) {
    if (from == 0 && until == difference.length()) {
      return difference;
    }
    return "The difference has %d characters. These are those from %d to %d:\n%s\n"
        .formatted(
            difference.length(),
            from + 1,
            until,
            difference.substring(from, until).stripTrailing());
  }

  private static String causes(Collection<Rereading.Change> changes) {
    var first =
        changes.stream()
            .limit(Conflicts.MAX_CAUSES)
            .map(PauseOverAChange::describe)
            .collect(joining("\n"));
    var text = changes.isEmpty() ? "A match has turned false." : Stop.clip(first, MAX_CAUSES_CHARS);
    return changes.size() > Conflicts.MAX_CAUSES
        ? text + "\nIn all, %d matches have changed.".formatted(changes.size())
        : text;
  }

  private Intent.Builder memo(ByteString key) {
    boolean isKnown = calls.answerTo(key) != null;
    return Intent.newBuilder().setKind(Intent.Kind.MEMO).setCall(key).setReopen(isKnown);
  }

  private String detail(String what, String accept) {
    var effect = difference.isEmpty() ? "say or do something else than it has" : "end differently";
    return
"""
%s
%s, and with the change the workflow would %s. Nothing was committed.
%s- Resume it with --waive to run it again from that line, without the messages that have \
come since. Tuples and answers that have come still count.
- Or put the old tuple back and resume it, or cancel it.
The fix in the program is to peek before it asks, and to match after the reply, for \
example with tryRead(pattern.exactly(tuple)). If the reply was a tuple that answers \
nobody, declare its channel with asStock()."""
        .formatted(what, Conflicts.OVER_A_CHANGE, effect, accept);
  }

  private static String describe(Rereading.Change change) {
    var now = change.now();
    var match = "%s: The match on %s ".formatted(change.where(), change.channel());
    if (change.hasTimedOut()) {
      return match + "has timed out, and its tuple has come later.";
    }
    int most = Conflicts.MAX_CLAIM_CHARS;
    return match
        + "found %s, and would now find %s."
            .formatted(
                Stop.clip(Descriptions.finding(change.was()), most),
                now == null ? "no match" : Stop.clip(Descriptions.finding(now), most));
  }
}
