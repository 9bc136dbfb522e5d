package dev.fermata.core.workflow;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Paused;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.RetryTerms;
import dev.fermata.core.schema.Ruling;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The pause of a workflow whose match has changed since a reply, and what an operator has decided
 * about it.
 */
final class PauseOverAChange {
  /** A longer difference between two commits cannot be shown whole, and so cannot be accepted. */
  private static final int MAX_DIFFERENCE_CHARS = 2_000;

  private final KnownCalls calls;
  private final ByteString waiver;
  private final boolean saysTheSame;
  private final String difference;

  /** Empty if nothing can be accepted. */
  private final ByteString acceptance;

  /**
   * @param original the replay of the run as it was
   * @param old the replay for whose commit the replies were given
   * @param changed the replay with today's tuples, or null unless only its ending differs
   */
  PauseOverAChange(History history, Replay original, Replay old, @Nullable Replay changed) {
    calls = original.interpreter().calls();
    waiver = ReplyGuard.keyOfARetryWaiver(history.getStart(), history.getConversation());
    saysTheSame = changed != null;
    difference = changed == null ? "" : CommitDifference.between(old, changed);
    var text = ByteString.copyFromUtf8(difference);
    acceptance =
        saysTheSame && difference.length() <= MAX_DIFFERENCE_CHARS
            ? Keys.lasting(Keys.derive(history.getStart().getSecret(), 0, "acceptance", text))
            : ByteString.EMPTY;
  }

  /** Whether an operator has accepted this very difference. */
  boolean isAccepted() {
    return !acceptance.isEmpty() && calls.isWaived(acceptance);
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
    if (!acceptance.isEmpty() && calls.answerTo(acceptance) == null) {
      progress.addIntents(memo(acceptance));
    }
    var paused = Paused.newBuilder().setReason(Conflicts.REASON).setAcceptance(acceptance);
    paused.setDetail(Stop.clip(detail(changes), Stop.MAX_DETAIL_CHARS));
    return Ruling.newBuilder()
        .setPause(Ruling.Pause.newBuilder().setProgress(progress).setPaused(paused));
  }

  private Intent.Builder memo(ByteString key) {
    boolean isKnown = calls.answerTo(key) != null;
    return Intent.newBuilder().setKind(Intent.Kind.MEMO).setCall(key).setReopen(isKnown);
  }

  private String detail(Collection<Rereading.Change> changes) {
    var causes =
        changes.stream()
            .limit(Conflicts.MAX_CAUSES)
            .map(PauseOverAChange::describe)
            .collect(joining("\n"));
    var what = (acceptance.isEmpty() ? "" : difference) + causes;
    var effect = saysTheSame ? "end differently" : "say or do something else than it has";
    var accept =
        acceptance.isEmpty()
            ? ""
            : "- Resume it with --accept if the replies also hold for the new values.\n";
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
        .formatted(
            what.isEmpty() ? "A match has turned false." : what,
            Conflicts.OVER_A_CHANGE,
            effect,
            accept);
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
