package dev.fermata.core.space.leader;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.space.Hold;
import dev.fermata.core.space.Holds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Resolves in-doubt holds, by asking their homes for the decision. This is the termination protocol
 * of two-phase commit. It is needed because a shard never drops a hold on its own, and no settle
 * follows a prepare that arrives after its home has aborted the attempt.
 *
 * <p>Invariant: it settles a hold only by a decision that the hold's home has given, and never by a
 * timeout. See Bernstein, Hadzilacos and Goodman, "Concurrency Control and Recovery in Database
 * Systems", chapter 7.
 */
final class InDoubtResolver {
  private static final int SWEEPS_UNTIL_ASKING = 3;
  private static final int SWEEPS_UNTIL_STUCK = 8;
  private static final int MAX_ATTEMPTS = 4_096;

  /** Acts on what the inquiries find. */
  interface Listener {
    void settle(Settle settle, Runnable applied);

    void stuck(Hold hold);
  }

  private final Holds holds;
  private final DeadlineQueue deadlines;
  private final Router router;
  private final Listener listener;

  /** The number of the latest hold at each of the last sweeps, newest first. */
  private final List<Long> marks = new ArrayList<>();

  /** For each home, the one inquiry that is in flight or whose answer is being logged. */
  private final Map<Integer, PendingRequest> open = new TreeMap<>();

  private boolean sweeping;

  InDoubtResolver(Holds holds, DeadlineQueue deadlines, Router router, Listener listener) {
    this.holds = holds;
    this.deadlines = deadlines;
    this.router = router;
    this.listener = listener;
    scheduleSweep();
  }

  /** Schedules the next sweep, if there are holds and none is scheduled. */
  void scheduleSweep() {
    if (!sweeping && holds.size() > 0) {
      sweeping = true;
      marks.addFirst(holds.lastNumber());
      if (marks.size() > SWEEPS_UNTIL_STUCK) {
        marks.removeLast();
      }
      deadlines.after(router.timings().commit().inDoubtSweepMillis, this::sweep);
    }
  }

  /** Whether a channel has a hold so old that its home is probably down. */
  boolean isStuck(ChannelId channel) {
    var channelParts = holds.on(channel).channelParts();
    return !channelParts.isEmpty() && channelParts.firstKey() <= mark(SWEEPS_UNTIL_STUCK);
  }

  void close() {
    open.values().forEach(PendingRequest::cancel);
  }

  private long mark(int sweepsAgo) {
    return marks.size() < sweepsAgo ? 0 : marks.get(sweepsAgo - 1);
  }

  private void sweep() {
    var byHome = new TreeMap<Integer, Inquiry.Builder>();
    for (var hold : holds.upTo(mark(SWEEPS_UNTIL_ASKING))) {
      int home = hold.attempt().getHome();
      if (!open.containsKey(home) && holds.progressOf(hold.attempt()) == null) {
        var inquiry = byHome.computeIfAbsent(home, _ -> Inquiry.newBuilder());
        if (inquiry.getAttemptsCount() < MAX_ATTEMPTS) {
          hold.forEachAttempt(inquiry::addAttempts);
        }
      }
    }
    byHome.forEach(this::ask);
    sweeping = false;
    scheduleSweep();
    holds.upTo(mark(SWEEPS_UNTIL_STUCK)).forEach(listener::stuck);
  }

  private void ask(int home, Inquiry.Builder inquiry) {
    var request = Request.newBuilder().setInquiry(inquiry).build();
    open.put(home, router.ask(Groups.ofShard(home), request, it -> learn(home, it.getDecisions())));
  }

  private void learn(int home, Decisions decisions) {
    var news =
        decisions.getDecisionsList().stream()
            .filter(it -> holds.get(it.getAttempt()) != null)
            .toList();
    if (news.isEmpty()) {
      open.remove(home);
    } else {
      listener.settle(Settle.newBuilder().addAllDecisions(news).build(), () -> open.remove(home));
    }
  }
}
