package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.MissedMessage;
import dev.fermata.core.service.TicketCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts a run's <em>misses</em>: the matches that looked at a mailbox and ended before its next
 * message. One is a <em>timeout</em> if it found nothing at all, or if a timer led to its end, as
 * when a sleeper wins a choice or cancels a listener. {@link LateMessages} has the rule.
 *
 * <p>Invariant: a message's memo has the misses before it as soon as the world can know of them: a
 * call has left, the report has changed, or a run has been given the message.
 */
final class Misses {
  /**
   * The misses of one message.
   *
   * @param branch the one that had the last timeout
   * @param lastCall its {@link Branch#lastCall} at that time
   */
  record Count(int misses, int timeouts, int branch, long lastCall) {
    static final Count NONE = new Count(0, 0, 0, 0);
  }

  record Saved(Map<String, Count> counts, boolean anyTimerHasFired) {
    static final Saved NOTHING = new Saved(Map.of(), false);
  }

  private final Interpreter interpreter;
  private final KnownCalls calls;

  /** Those of each mailbox's next message. */
  private final Map<String, Count> counts = new LinkedHashMap<>(0);

  /** Until then the order of the answers says all, so nothing is noted. */
  private boolean anyTimerHasFired;

  /** The calls of earlier runs, by the messages that they invite. Null until it is needed. */
  private @Nullable Map<Long, List<ByteString>> invitations;

  Misses(Interpreter interpreter, KnownCalls calls) {
    this.interpreter = interpreter;
    this.calls = calls;
  }

  void timerFired() {
    anyTimerHasFired = true;
  }

  /**
   * Notes the end of a match, in a replay too.
   *
   * @param finding null if its branch is cancelled
   */
  void ended(Branch branch, Wait.Matching match, @Nullable Finding finding) {
    for (int i = 0; i < match.wants().size(); i++) {
      var want = match.wants().get(i);
      if (Mailroom.isMailbox(want)) {
        boolean foundNothing = finding != null && finding.getAlternative() == 0;
        if (foundNothing || interpreter.channels().privateCopies(want.pattern()) == 0) {
          count(want.channel().getKey(), branch, foundNothing || endsByATimer(match, finding));
        }
      }
    }
  }

  Count of(String mailbox) {
    return counts.getOrDefault(mailbox, Count.NONE);
  }

  /** What any run has noted of the mailbox's next message, or null. */
  @Nullable MissedMessage memoOf(String mailbox) {
    var memo = calls.hasMemos() ? calls.answerTo(keyOf(mailbox)) : null;
    return memo == null ? null : Stored.parse(MissedMessage.parser(), memo.getBody().toByteArray());
  }

  /** Whether this run lacks a timeout, or a call after one, that preceded the next message. */
  boolean isBehind(String mailbox, MissedMessage memo) {
    return of(mailbox).timeouts() < memo.getTimeouts() || lacksACall(mailbox, memo);
  }

  /** Whether the next message may be the reply to a call that only an earlier run has made. */
  boolean lacksACall(String mailbox, MissedMessage memo) {
    if (invitations == null) {
      invitations = new HashMap<>();
      for (var call : calls.facts()) {
        for (long message : call.getInvitesList()) {
          invitations.computeIfAbsent(message, _ -> new ArrayList<>()).add(call.getCall());
        }
      }
    }
    var inviting = invitations.getOrDefault(Keys.number(keyOf(mailbox)), List.of());
    return !memo.getNeedsNoCalls() && !inviting.reversed().stream().allMatch(calls::isUsed);
  }

  /** Whether a branch of any run has missed the next message with this as its last call. */
  boolean anyFollowed(String mailbox, long call) {
    return calls.answerTo(keyOfMissAfter(mailbox, call)) != null;
  }

  /**
   * Adds the messages that a call which leaves now invites. All calls after a timeout do, until the
   * branch that had it has made one, which then stands for the later ones.
   */
  CallFacts.Builder withInvited(CallFacts.Builder facts, Intent call) {
    if (counts.isEmpty() || call.getKind() == Intent.Kind.TIMER || TicketCalls.isOne(call)) {
      return facts;
    }
    for (var mailbox : counts.keySet()) {
      if (isStillToCome(mailbox) && isUnfollowed(of(mailbox))) {
        facts.addInvites(Keys.number(keyOf(mailbox)));
      }
    }
    return facts;
  }

  /** Notes the misses that the drain which is under way tells of, by a call or by a new report. */
  void draining(Progress.Builder progress) {
    if (counts.isEmpty()
        || (!progress.hasReport() && calls.newCalls(interpreter.ledger()).isEmpty())) {
      return;
    }
    for (var mailbox : counts.keySet()) {
      if (isStillToCome(mailbox)) {
        var old = Objects.requireNonNullElse(memoOf(mailbox), MissedMessage.getDefaultInstance());
        var memo = withOwnCounts(mailbox, old);
        if (progress.hasReport() && of(mailbox).timeouts() > 0 && !isBehind(mailbox, old)) {
          memo.setReport(Keys.hash(progress.getReport().toByteString()));
        }
        if (replace(mailbox, old, memo.build())) {
          calls.tieToTheDrain(keyOf(mailbox));
        }
      }
    }
  }

  /** The run is given the next message, which from now on has its place after this run's misses. */
  void delivering(String mailbox) {
    var old = memoOf(mailbox);
    if (!interpreter.isReplaying() && (anyTimerHasFired || old != null)) {
      var none = MissedMessage.getDefaultInstance();
      var memo =
          withOwnCounts(mailbox, none).setNeedsNoCalls(old != null && lacksACall(mailbox, old));
      var _ = replace(mailbox, old == null ? none : old, memo.build());
    }
    counts.remove(mailbox);
  }

  /** The key of the memo on the mailbox's next message. */
  ByteString keyOf(String mailbox) {
    int number = interpreter.mailroom().deliveredTo(mailbox);
    return Keys.lasting(
        Keys.derive(
            interpreter.start().getSecret(), number, "misses " + mailbox, ByteString.EMPTY));
  }

  Saved save() {
    return new Saved(counts, anyTimerHasFired);
  }

  void restore(Saved saved) {
    counts.putAll(saved.counts());
    anyTimerHasFired = saved.anyTimerHasFired();
  }

  private void count(String mailbox, Branch branch, boolean isTimeout) {
    if (anyTimerHasFired && !interpreter.isReplaying() && !anyFollowed(mailbox, branch.lastCall)) {
      var memo = memoOf(mailbox);
      if (memo == null || !lacksACall(mailbox, memo)) {
        calls.replaceMemo(keyOfMissAfter(mailbox, branch.lastCall), ByteString.EMPTY);
      }
    }
    var old = of(mailbox);
    counts.put(
        mailbox,
        isTimeout
            ? new Count(old.misses() + 1, old.timeouts() + 1, branch.number(), branch.lastCall)
            : new Count(old.misses() + 1, old.timeouts(), old.branch(), old.lastCall()));
  }

  /** All that happens between two outer moves follows from the first. */
  private boolean endsByATimer(Wait.Matching match, @Nullable Finding finding) {
    var last = calls.factsOf(interpreter.readOrder().lastAnswer());
    return last != null
        && last.getKind() == Intent.Kind.TIMER
        && (finding == null
            || finding.getPicksList().stream()
                .noneMatch(it -> match.wants().get(it.getWant()).shared()));
  }

  private boolean isStillToCome(String mailbox) {
    return anyTimerHasFired && interpreter.mailroom().nextOf(mailbox) == null;
  }

  private boolean isUnfollowed(Count count) {
    var branch = interpreter.tree().find(count.branch());
    return count.timeouts() > 0 && (branch == null || branch.lastCall == count.lastCall());
  }

  /** The higher of the memo's counts and this run's. */
  private MissedMessage.Builder withOwnCounts(String mailbox, MissedMessage old) {
    return old.toBuilder()
        .setMisses(Math.max(old.getMisses(), of(mailbox).misses()))
        .setTimeouts(Math.max(old.getTimeouts(), of(mailbox).timeouts()));
  }

  private boolean replace(String mailbox, MissedMessage old, MissedMessage memo) {
    boolean differs = !memo.equals(old);
    if (differs) {
      calls.replaceMemo(keyOf(mailbox), memo.toByteString());
    }
    return differs;
  }

  private ByteString keyOfMissAfter(String mailbox, long call) {
    return Keys.derive(interpreter.start().getSecret(), call, "miss after", keyOf(mailbox));
  }
}
