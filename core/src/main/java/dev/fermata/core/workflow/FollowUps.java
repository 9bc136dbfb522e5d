package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.FollowUp;
import dev.fermata.core.schema.journal.Lateness;
import dev.fermata.core.workflow.TimeoutLog.Timeout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers across rewinds that a call, deed or question, has left after waits had timed out. A
 * tuple that would have ended those waits may be the reply to that call.
 *
 * <p>A follow-up is <em>open</em> for a run that has neither had those very timeouts, nor made the
 * waiting branch's next call again, nor made all calls of the earlier runs.
 */
final class FollowUps {
  /**
   * @param place where among the answers it was noted
   */
  record Open(FollowUp followUp, int place) {
    Lateness lateness() {
      return followUp.getLateness();
    }

    /** Whether the branch's last call has left since. A reply may as well be to that. */
    boolean isOlderThanLastCallOf(Branch branch, KnownCalls calls) {
      return !followUp.getOlderCallsList().contains(branch.lastCall)
          && calls.endsAfter(branch.lastCall, place);
    }
  }

  private record Memo(ByteString key, FollowUp followUp) {}

  private final KnownCalls calls;
  private final TimeoutLog timeouts;
  private final LateMemos lateMemos;
  private final ByteString secret;

  /** For each pattern, the branch that has timed out on it last, until that makes a new call. */
  private final Map<Pattern, Integer> unfollowed = new LinkedHashMap<>(0);

  FollowUps(KnownCalls calls, TimeoutLog timeouts, LateMemos lateMemos, ByteString secret) {
    this.calls = calls;
    this.timeouts = timeouts;
    this.lateMemos = lateMemos;
    this.secret = secret;
  }

  void timedOut(Timeout timeout) {
    unfollowed.put(timeout.pattern(), timeout.branch());
  }

  /** Notes the calls that the drain which is under way will send. */
  void draining(Tree tree, Ledger ledger) {
    var leaving = unfollowed.isEmpty() ? List.<ByteString>of() : calls.newCalls(ledger);
    if (leaving.isEmpty()) {
      return;
    }
    for (var each = unfollowed.entrySet().iterator(); each.hasNext(); ) {
      var next = each.next();
      var branch = tree.find(next.getValue());
      var own = leaving.stream().filter(it -> branch != null && makes(branch, it)).findFirst();
      note(next.getKey(), own.orElse(ByteString.EMPTY));
      if (branch == null || own.isPresent()) {
        each.remove();
      }
    }
  }

  /** A match reads the pattern's channel, so the calls before it may have asked for a reply. */
  void listening(Pattern pattern) {
    for (var memo : load(pattern)) {
      if (!memo.followUp().getAwaited() && isOwn(pattern, memo.followUp())) {
        write(memo.key(), memo.followUp().toBuilder().setAwaited(true));
      }
    }
  }

  /** A call after which a whole run never looked at the channel has no reply there. */
  void returned() {
    for (var pattern : timeouts.patterns()) {
      for (var memo : load(pattern)) {
        if (!memo.followUp().getAwaited() && isOwn(pattern, memo.followUp())) {
          write(memo.key(), FollowUp.newBuilder());
        }
      }
    }
  }

  List<Open> open(Pattern pattern) {
    return load(pattern).stream()
        .filter(it -> isOpen(pattern, it.followUp()))
        .map(it -> new Open(it.followUp(), calls.placeOf(it.key())))
        .toList();
  }

  private static boolean makes(Branch branch, ByteString call) {
    return branch.lastCall == Keys.number(call)
        || (branch.waitingFor instanceof Wait.Calling it && it.intent().getCall().equals(call));
  }

  /** Replaces a follow-up that this run has got past. One that is open stays beside the new. */
  private void note(Pattern pattern, ByteString call) {
    var lateness = timeouts.of(pattern).named().setWaivers(lateMemos.waivers());
    var fresh = FollowUp.newBuilder().setLateness(lateness).setCall(call);
    var memos = load(pattern);
    for (var memo : memos) {
      var old = memo.followUp();
      if (old.getLateness().getTimers() == lateness.getTimers()
          && (call.isEmpty() || calls.isUsed(old.getCall()))) {
        return;
      }
    }
    var followed = timeouts.of(pattern).all().stream().map(Timeout::call);
    fresh.addAllOlderCalls(followed.filter(calls.openNumbers()::contains).distinct().toList());
    for (var memo : memos) {
      var old = memo.followUp();
      if (!isOpen(pattern, old) || old.getLateness().getWaivers() < lateness.getWaivers()) {
        // Another run's call may have been awaited by this one.
        boolean awaited = old.getAwaited() || (old.hasLateness() && !isOwn(pattern, old));
        write(memo.key(), fresh.setAwaited(awaited));
        calls.tieToTheDrain(memo.key());
        return;
      }
    }
    var key = keyOf(pattern, memos.size());
    write(key, fresh);
    calls.tieToTheDrain(key);
  }

  private boolean isOwn(Pattern pattern, FollowUp followUp) {
    return followUp.hasLateness() && timeouts.of(pattern).include(followUp.getLateness());
  }

  private boolean isOpen(Pattern pattern, FollowUp followUp) {
    var missed = timeouts.of(pattern);
    var call = calls.isUsed(followUp.getCall()) ? calls.factsOf(followUp.getCall()) : null;
    // Equal questions are common, so asking one again is proof only after as many timeouts.
    boolean isMadeAgain =
        call != null && (Ledger.isDeed(call) || !missed.areFewerThan(followUp.getLateness()));
    return !missed.include(followUp.getLateness()) && !isMadeAgain && calls.anyCutOff();
  }

  private List<Memo> load(Pattern pattern) {
    var all = new ArrayList<Memo>(1);
    while (true) {
      var key = keyOf(pattern, all.size());
      var memo = calls.answerTo(key);
      if (memo == null) {
        return all;
      }
      all.add(new Memo(key, Stored.parse(FollowUp.parser(), memo.getBody().toByteArray())));
    }
  }

  private void write(ByteString key, FollowUp.Builder followUp) {
    calls.replaceMemo(key, followUp.build().toByteString());
  }

  private ByteString keyOf(Pattern pattern, int number) {
    return Keys.lasting(Keys.derive(secret, number, "follow-up", pattern.toByteString()));
  }
}
