package dev.fermata.core.commit;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Forget;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Inquiry;
import dev.fermata.core.schema.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator of two-phase commit, run by a home's leader for one term. Its decisions are in
 * the home's Raft log, as in Spanner, so a failed coordinator is replaced by an election.
 *
 * <p>Prepares are sent before the attempt is logged. That is safe because a decision counts only
 * for an attempt that is in the log, and a shard that asks about any other attempt is told that it
 * aborted ("presumed abort").
 *
 * <p>Attempts may form a <i>chain</i>, in which each rests on the changes of the one before it.
 * They prepare side by side, and commit in order. An abort aborts the rest of the chain, and so
 * does a change of leader.
 *
 * <p>Invariant: a shard is told to commit only after the home's log has applied that decision.
 */
public final class Coordinator {
  /** Bounds the work of a tick, since attempts pile up behind a shard that has no majority. */
  private static final int MAX_PREPARES_IN_A_TICK = 4_096;

  private static final int MAX_ABORTS_IN_A_TICK = 256;

  private final MemoryBudget.Account memory;

  private final int home;
  private final long term;
  private final Attempts attempts;
  private final Router router;
  private final Sequencer positions;
  private final Consumer<HomeCommand> propose;
  private final Map<AttemptId, OpenCommit> openCommits = new LinkedHashMap<>();
  private final Map<Integer, DecisionSender> senders = new LinkedHashMap<>();
  private final Forget.Builder forgettable = Forget.newBuilder();

  /**
   * The attempts in their prepare phase, which {@link #tick} visits round-robin. Finished ones are
   * removed when visited.
   */
  private final Queue<OpenCommit> ticking = new ArrayDeque<>();

  /**
   * The inherited attempts that follow another, or for which there is no memory. Each is aborted,
   * and made again later.
   */
  private final Queue<OpenCommit> abandoned = new ArrayDeque<>();

  /** The latest open attempt of each workflow that has met a conflict. Only those form chains. */
  private final Map<String, OpenCommit> followable = new HashMap<>();

  /** The number of open attempts of each workflow. */
  private final Map<String, Integer> workflows = new HashMap<>();

  private long counter;
  private long tickedAtMillis;
  private long forgotAtMillis;

  /** For a coordinator whose memory is not limited. */
  public Coordinator(
      int home,
      long term,
      Attempts attempts,
      Router router,
      Sequencer positions,
      Consumer<HomeCommand> propose) {
    this(home, term, attempts, router, positions, new MemoryBudget(Long.MAX_VALUE), propose);
  }

  public Coordinator(
      int home,
      long term,
      Attempts attempts,
      Router router,
      Sequencer positions,
      MemoryBudget budget,
      Consumer<HomeCommand> propose) {
    this.memory = budget.open(MemoryBudget.Use.ATTEMPTS);
    this.home = home;
    this.term = term;
    this.attempts = attempts;
    this.router = router;
    this.positions = positions;
    this.propose = propose;
  }

  /** Resumes the attempts that earlier leaders left open, as far as they fit in memory. */
  public void inherit() {
    var resumed = new ArrayList<OpenCommit>();
    for (var attempt : attempts.all()) {
      if (attempt.getDecided()) {
        resumed.add(track(attempt, 0));
      } else if (!attempt.hasAfter()
          && attempt.getPartsList().stream().allMatch(part -> hasRoomAt(part.getShard()))) {
        resumed.add(track(attempts.whole(attempt.getId()), 0));
      } else {
        abandoned.add(track(Attempts.outlineOf(attempt).build(), 0));
      }
    }
    for (var open : resumed) {
      if (open.attempt.getDecided()) {
        decided(open.attempt);
      } else {
        startPreparing(open, true);
      }
    }
  }

  private void abortAbandoned() {
    for (int left = Math.min(abandoned.size(), MAX_ABORTS_IN_A_TICK); left > 0; left--) {
      var attempt = abandoned.remove().attempt;
      var conflict =
          Conflict.newBuilder()
              .setShard(attempt.getParts(0).getShard())
              .setVerdict(Verdict.UNREACHABLE);
      var abort =
          Decide.newBuilder()
              .setDecision(Decision.newBuilder().setAttempt(attempt.getId()))
              .setConflict(conflict);
      propose.accept(HomeCommand.newBuilder().setDecide(abort).build());
    }
  }

  /**
   * Gives an append's attempt its id, and sends the prepares. The caller must propose the returned
   * append at once, though it may wait in a batch.
   */
  public Append begin(Append append) {
    var id = AttemptId.newBuilder().setHome(home).setTerm(term).setCounter(++counter);
    var builder = append.toBuilder().setAttempt(id).clearFollows();
    var predecessor = predecessorOf(append);
    if (predecessor != null) {
      builder.setAfter(predecessor.attempt.getId());
    }
    var named = builder.build();
    var open = track(attemptOf(named), append.getEnding().getSerializedSize());
    if (predecessor != null) {
      open.predecessor = predecessor;
      predecessor.follower = open;
      router.monitor().chained();
    }
    if (open.hadTurn()) {
      followable.put(append.getContender().getWorkflow(), open);
    }
    startPreparing(open, false);
    return named;
  }

  /** Without one, the shards judge the attempt against the committed tuples, like any other. */
  private @Nullable OpenCommit predecessorOf(Append append) {
    var named = append.getFollows().isEmpty() ? null : followable.get(append.getFollows());
    return named == null || named.follower != null || named.isAborted() ? null : named;
  }

  /**
   * Whether there is memory for another attempt with a part at this shard. Attempts count only
   * against the shards that hold them up, so those that a dead shard keeps open stop no others.
   */
  public boolean hasRoomAt(int shard) {
    return !memory.isSpent() || senderOf(shard).chargedBytes < memory.reserve();
  }

  public static Attempt attemptOf(Append append) {
    var attempt =
        Attempt.newBuilder()
            .setId(append.getAttempt())
            .setContender(append.getContender())
            .addAllParts(append.getPartsList());
    return (append.hasAfter() ? attempt.setAfter(append.getAfter()) : attempt).build();
  }

  /**
   * Called when the append with this attempt has been applied. If the log refused the append, the
   * attempt is aborted.
   */
  public void appended(AttemptId id) {
    if (!attempts.contains(id)) {
      settle(Decision.newBuilder().setAttempt(id).build());
    }
  }

  /** Starts to settle an attempt whose decision the home's log has applied. */
  public void decided(Attempt attempt) {
    var decision = Decision.newBuilder().setAttempt(attempt.getId());
    if (attempt.hasPosition()) {
      decision.setPosition(attempt.getPosition());
    }
    settle(decision.build());
  }

  /**
   * Answers a shard's inquiry about in-doubt holds. An unknown attempt of this term or an earlier
   * one is reported as aborted: either it never reached the log and no longer can, or every shard
   * has already settled it.
   */
  public Decisions answer(Inquiry inquiry) {
    var decisions = Decisions.newBuilder();
    for (var id : inquiry.getAttemptsList()) {
      var open = openCommits.get(id);
      if (open == null && id.getTerm() <= term) {
        decisions.addDecisions(Decision.newBuilder().setAttempt(id));
      } else if (open != null && open.decision != null) {
        decisions.addDecisions(open.decision);
      }
    }
    return decisions.build();
  }

  /** Whether all its attempts are settled on every shard. */
  public boolean isIdle() {
    return openCommits.isEmpty();
  }

  /** The number of workflows whose commit is not yet settled on every shard. */
  public int committing() {
    return workflows.size();
  }

  public void tick(long now) {
    abortAbandoned();
    for (int left = Math.min(ticking.size(), MAX_PREPARES_IN_A_TICK); left > 0; left--) {
      var open = ticking.remove();
      if (open.prepare != null) {
        ticking.add(open);
        open.prepare.tick(now);
      }
    }
    if (now - forgotAtMillis >= router.timings().commit().forgetGapMillis) {
      forgetSettled();
    }
    tickedAtMillis = now;
  }

  /** Has the shards acknowledge their settles at once, for one who waits until it is idle. */
  public void hurry() {
    senders.values().forEach(DecisionSender::hurry);
    forgetSettled();
  }

  /** Proposes to forget the attempts that every shard has settled. */
  private void forgetSettled() {
    forgotAtMillis = tickedAtMillis;
    if (forgettable.getAttemptsCount() > 0) {
      propose.accept(HomeCommand.newBuilder().setForget(forgettable.build()).build());
      forgettable.clear();
    }
  }

  public void close() {
    memory.close();
    openCommits.values().forEach(Coordinator::stopPreparing);
    senders.values().forEach(DecisionSender::stop);
  }

  private OpenCommit track(Attempt attempt, int endingBytes) {
    var open = new OpenCommit(attempt, endingBytes, this::senderOf);
    memory.add(open.bytes);
    open.charge();
    var earlier = openCommits.put(attempt.getId(), open);
    invariant(earlier == null, "attempt %s was begun twice", attempt.getId());
    workflows.merge(attempt.getContender().getWorkflow(), 1, Integer::sum);
    for (var participant : open.participants) {
      participant.sender.expect(attempt.getId());
    }
    return open;
  }

  private void startPreparing(OpenCommit open, boolean inherited) {
    open.prepare = new PreparePhase(open, inherited, router, positions, this::decide);
    ticking.add(open);
    open.prepare.prepare();
  }

  private void decide(Decide decide) {
    propose.accept(HomeCommand.newBuilder().setDecide(decide).build());
    if (forgotAtMillis != tickedAtMillis) {
      forgetSettled();
    }
  }

  private void settle(Decision decision) {
    var open = Objects.requireNonNull(openCommits.get(decision.getAttempt()));
    invariant(open.decision == null, "an attempt was decided twice, lastly as %s", decision);
    stopPreparing(open);
    open.decision = decision;
    for (var participant : open.participants) {
      participant.awaited = true;
      participant.sender.send(participant);
    }
    open.charge();
    open.predecessor = null;
    if (open.isAborted()) {
      open.forEachFollower(PreparePhase::abandon);
    }
  }

  private void onSettled(OpenCommit.Participant participant) {
    var open = participant.commit();
    participant.awaited = false;
    open.unsettledShards--;
    open.charge();
    if (open.unsettledShards == 0) {
      var id = open.attempt.getId();
      openCommits.remove(id);
      followable.remove(open.attempt.getContender().getWorkflow(), open);
      memory.add(-open.bytes);
      workflows.computeIfPresent(
          open.attempt.getContender().getWorkflow(), (_, n) -> n == 1 ? null : n - 1);
      forgettable.addAttempts(id);
    }
  }

  private DecisionSender senderOf(int shard) {
    var sender = senders.get(shard);
    if (sender == null) {
      sender = new DecisionSender(shard, router, this::onSettled);
      senders.put(shard, sender);
    }
    return sender;
  }

  private static void stopPreparing(OpenCommit open) {
    if (open.prepare != null) {
      open.prepare.stop();
      open.prepare = null;
    }
  }
}
