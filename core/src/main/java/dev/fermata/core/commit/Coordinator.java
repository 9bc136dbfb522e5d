package dev.fermata.core.commit;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Sequencer;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.Attempt;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.Decide;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Decisions;
import dev.fermata.core.schema.Forget;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Inquiry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Two-phase commit, driven by a home's leader for one term. Prepares go out while the attempt is
 * still being logged. That is safe because a decision counts only for an attempt that the log has,
 * and a hold whose attempt never got there is dropped when its shard inquires.
 */
public final class Coordinator {
  /** One attempt, until every shard has settled it. */
  private static final class OpenCommit {
    final Attempt attempt;
    @Nullable PreparePhase prepare;
    @Nullable Decision decision;
    int unsettledShards;

    OpenCommit(Attempt attempt) {
      this.attempt = attempt;
      this.unsettledShards = attempt.getPartsCount();
    }
  }

  /** Attempts pile up behind a shard without a majority, and must not slow the others down. */
  private static final int MAX_VOTINGS_IN_A_TICK = 4_096;

  private final int home;
  private final long term;
  private final Attempts attempts;
  private final Router router;
  private final Sequencer positions;
  private final Consumer<HomeCommand> propose;
  private final Map<AttemptId, OpenCommit> opens = new LinkedHashMap<>();
  private final Map<Integer, DecisionSender> settling = new LinkedHashMap<>();
  private final Forget.Builder forgettable = Forget.newBuilder();

  /** The votings that {@link #tick} goes round. One that is over drops out when its turn comes. */
  private final Queue<OpenCommit> ticking = new ArrayDeque<>();

  /** How many attempts of each workflow are being driven. */
  private final Map<String, Integer> workflows = new HashMap<>();

  private long counter;
  private long tickedAtMillis;
  private long forgotAtMillis;

  public Coordinator(
      int home,
      long term,
      Attempts attempts,
      Router router,
      Sequencer positions,
      Consumer<HomeCommand> propose) {
    this.home = home;
    this.term = term;
    this.attempts = attempts;
    this.router = router;
    this.positions = positions;
    this.propose = propose;
  }

  /** Drives on whatever earlier leaders left open. */
  public void inherit() {
    attempts.all().forEach(this::track);
    for (var open : opens.values()) {
      if (open.attempt.getDecided()) {
        decided(open.attempt);
      } else {
        vote(open, true);
      }
    }
  }

  /** Names the attempt that an append asks for, and prepares it. The caller proposes it at once. */
  public Append begin(Append append) {
    var id = AttemptId.newBuilder().setHome(home).setTerm(term).setCounter(++counter);
    var named = append.toBuilder().setAttempt(id).build();
    vote(track(attemptOf(named)), false);
    return named;
  }

  public static Attempt attemptOf(Append append) {
    return Attempt.newBuilder()
        .setId(append.getAttempt())
        .setContender(append.getContender())
        .addAllParts(append.getPartsList())
        .build();
  }

  /** The append that named this attempt has been applied. If it was refused, so is the attempt. */
  public void appended(AttemptId id) {
    if (!attempts.contains(id)) {
      settle(Decision.newBuilder().setAttempt(id).build());
    }
  }

  /** The home's log has decided this attempt. */
  public void decided(Attempt attempt) {
    var decision = Decision.newBuilder().setAttempt(attempt.getId());
    if (attempt.hasPosition()) {
      decision.setPosition(attempt.getPosition());
    }
    settle(decision.build());
  }

  /**
   * An attempt of this term or an earlier one that is not being driven either never reached the log
   * and no longer can, or has been settled on every shard. In both cases no hold of it may apply.
   */
  public Decisions answer(Inquiry inquiry) {
    var decisions = Decisions.newBuilder();
    for (var id : inquiry.getAttemptsList()) {
      var open = opens.get(id);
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
    return opens.isEmpty();
  }

  /** The workflows whose commit is not yet settled on every shard. */
  public int committing() {
    return workflows.size();
  }

  public void tick(long now) {
    for (int left = Math.min(ticking.size(), MAX_VOTINGS_IN_A_TICK); left > 0; left--) {
      var open = ticking.remove();
      if (open.prepare != null) {
        ticking.add(open);
        open.prepare.tick(now);
      }
    }
    if (now - forgotAtMillis >= router.timings().forgetGapMillis()) {
      forgetSettled();
    }
    tickedAtMillis = now;
  }

  /** Has the log forget the attempts that every shard has settled. */
  public void forgetSettled() {
    forgotAtMillis = tickedAtMillis;
    if (forgettable.getAttemptsCount() > 0) {
      propose.accept(HomeCommand.newBuilder().setForget(forgettable.build()).build());
      forgettable.clear();
    }
  }

  public void close() {
    opens.values().forEach(Coordinator::stopVoting);
    settling.values().forEach(DecisionSender::stop);
  }

  private OpenCommit track(Attempt attempt) {
    var open = new OpenCommit(attempt);
    var earlier = opens.put(attempt.getId(), open);
    invariant(earlier == null, "attempt %s was begun twice", attempt.getId());
    workflows.merge(attempt.getContender().getWorkflow(), 1, Integer::sum);
    attempt.getPartsList().forEach(part -> settlingOf(part.getShard()).expect(attempt.getId()));
    return open;
  }

  private void vote(OpenCommit open, boolean inherited) {
    open.prepare = new PreparePhase(open.attempt, inherited, router, positions, this::decide);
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
    var open = Objects.requireNonNull(opens.get(decision.getAttempt()));
    invariant(open.decision == null, "an attempt was decided twice, lastly as %s", decision);
    stopVoting(open);
    open.decision = decision;
    open.attempt
        .getPartsList()
        .forEach(part -> settlingOf(part.getShard()).tell(decision, part.getDeltasCount()));
  }

  private void onSettled(AttemptId id) {
    var open = Objects.requireNonNull(opens.get(id));
    invariant(open.decision != null, "attempt %s was settled before its decision", id);
    if (--open.unsettledShards == 0) {
      opens.remove(id);
      workflows.computeIfPresent(
          open.attempt.getContender().getWorkflow(), (_, n) -> n == 1 ? null : n - 1);
      forgettable.addAttempts(id);
    }
  }

  private DecisionSender settlingOf(int shard) {
    return settling.computeIfAbsent(shard, _ -> new DecisionSender(shard, router, this::onSettled));
  }

  private static void stopVoting(OpenCommit open) {
    if (open.prepare != null) {
      open.prepare.stop();
      open.prepare = null;
    }
  }
}
