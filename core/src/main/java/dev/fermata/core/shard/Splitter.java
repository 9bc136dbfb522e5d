package dev.fermata.core.shard;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.CopyStep;
import dev.fermata.core.schema.Ownership;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.view.ControlRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's {@link ShardLeader} for one term, and splits the shard when the view asks for
 * that.
 *
 * <p>The whole shard is copied to the new one while it serves. Then it lets its open commits end,
 * stops, sends its last writes, and logs the split. That entry is the commit point: before it a new
 * leader starts the copy again, and after it any leader activates the new shard. To everything else
 * a split looks like a failover of both halves.
 *
 * <p>Invariants (see journal/resharding.md):
 *
 * <ul>
 *   <li>At the split's entry the two stores are equal, and neither has an attempt or a hold.
 *   <li>No leader is open from before the last writes are sent until that entry is applied, or the
 *       split is postponed. So nothing is written that the copy lacks.
 *   <li>The new shard is activated only after that entry, so a key never has two owners.
 *   <li>Each leader and each copy has a higher number than all before it, in any term. So the other
 *       shards refuse what an earlier one still sends.
 * </ul>
 */
final class Splitter implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(Splitter.class);

  /** A leader's or a copy's number is the Raft term, followed by a counter of this many bits. */
  private static final int NUMBER_BITS = 16;

  private enum Phase {
    SERVING,
    COPYING,
    /** New commit attempts of the shard's own workflows wait. */
    DRAINING_ATTEMPTS,
    /** Prepares wait too. */
    DRAINING_HOLDS,
    /** The leader is closed, and its last proposals are being applied. */
    STOPPING,
    SENDING_LAST_WRITES,
    LOGGING_SPLIT,
    /** The shard serves its half, activates the new shard, and then tells the control group. */
    ACTIVATING
  }

  private record Waiting(Request request, Consumer<Response> reply) {}

  private final Shard shard;
  private final Loop.Timer ticker;

  private final long lastNumber;
  private long number;
  private Phase phase = Phase.SERVING;
  private List<Waiting> waiting = new ArrayList<>();
  private @Nullable ShardLeader leader;
  private @Nullable CopySource copy;
  private @Nullable PendingRequest pending;
  private Loop.Timer pauseLimit = () -> {};
  private ShardMap target = new ShardMap(1, 1);
  private int openPrepares;
  private long pausedAt;
  private long retryAt = Long.MIN_VALUE;
  private boolean closed;

  /** How often this split has been postponed. Each time doubles the limit of the next pause. */
  private int postponements;

  /**
   * Whether the commits that outlasted the last pause have ended. Until then no pause begins, so a
   * home that is down does not make this shard pause for ever longer.
   */
  private BooleanSupplier lateCommitsAreOver = () -> true;

  Splitter(Shard shard, long term) {
    this.shard = shard;

    this.number = term << NUMBER_BITS;
    this.lastNumber = number + (1 << NUMBER_BITS) - 1;
    this.ticker = shard.loop.every(shard.loop.timings().shard().splitTickMillis, this::tick);
  }

  /**
   * Starts a leader. Requests that waited for the previous one are redirected, so their senders
   * retry.
   */
  void open() {
    waiting.clear();
    openPrepares = 0;

    leader = new ShardLeader(shard, ++number);
    leader.open();
    shard.router.unhost(Groups.ofShard(shard.number));
    shard.router.host(Groups.ofShard(shard.number), new OwnershipFilter(shard.owned, this));
    tick();
  }

  void close() {
    closed = true;
    ticker.cancel();
    pauseLimit.cancel();
    closeLeader();
    closeCopy();
    if (pending != null) {
      pending.cancel();
    }
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    if (leader == null || mustWait(request)) {
      waiting.add(new Waiting(request, reply));
    } else if (phase == Phase.COPYING || phase == Phase.DRAINING_ATTEMPTS) {
      leader.serve(request, request.getSpace().hasPrepare() ? counted(reply) : reply);
    } else {
      leader.serve(request, reply);
    }
  }

  @Override
  public boolean holdsOutput() {
    return shard.archiveMark.get().hasRule();
  }

  private Consumer<Response> counted(Consumer<Response> reply) {
    openPrepares++;
    return response -> {
      openPrepares--;
      reply.accept(response);
    };
  }

  private boolean mustWait(Request request) {
    return switch (phase) {
      case DRAINING_ATTEMPTS -> beginsAttempt(request);
      case DRAINING_HOLDS -> beginsAttempt(request) || request.getSpace().hasPrepare();
      default -> false;
    };
  }

  private static boolean beginsAttempt(Request request) {
    return request.getHome().getAppend().getPartsCount() > 0;
  }

  private void tick() {
    var view = shard.router.view();

    if (view.getPendingShards() == 0 || shard.loop.millis() < retryAt) {
      return;
    }
    var map = ShardMap.of(view);
    if (phase == Phase.SERVING && shard.owned.shards() > map.count()) {
      activate(map.withCount(shard.owned.shards()));
    } else if (phase == Phase.SERVING && isNextToSplit(map)) {
      beginCopy(map.withCount(map.count() + 1));
    } else if (phase == Phase.COPYING && copy != null && copy.isClosed()) {
      LOG.warn(
          "shard {}: shard {} lacks a replica or room, or has not kept up with its copy",
          shard.number,
          child());
      phase = Phase.SERVING;
      retryAt = shard.loop.millis() + shard.loop.timings().shard().splitRetryMillis;
    } else if (phase == Phase.COPYING && copy != null && copy.isOutdated()) {
      closeCopy();
      phase = Phase.SERVING;
    } else if (phase == Phase.COPYING && copy != null) {
      copy.resume();
    }
  }

  /** The sweep of its last split comes first, or the copy would bring along what that deletes. */
  private boolean isNextToSplit(ShardMap map) {
    return map.parentOf(map.count()) == shard.number && shard.owned.sweepFrom().isEmpty();
  }

  private void beginCopy(ShardMap next) {
    if (hasNumbersLeft()) {
      target = next;
      phase = Phase.COPYING;
      LOG.info("shard {}: copying itself to shard {}, in order to split", shard.number, child());
      copy =
          new CopySource(
              shard, ownership(child()).build(), ++number, this::beginPause, this::onCaughtUp);
      copy.start();
    }
  }

  private void onCaughtUp() {
    if (phase == Phase.SENDING_LAST_WRITES) {
      logSplit();
    }
  }

  private void beginPause() {
    if (phase == Phase.COPYING
        && shard.loop.millis() >= retryAt
        && hasNumbersLeft()
        && lateCommitsAreOver.getAsBoolean()) {
      phase = Phase.DRAINING_ATTEMPTS;
      pausedAt = shard.loop.millis();
      pauseLimit = shard.loop.after(maxPauseMillis(), this::postpone);
      drain();
    }
  }

  private long maxPauseMillis() {
    return shard.loop.timings().shard().maxSplitPause.millisAfter(postponements);
  }

  /**
   * Waits for the shard's own attempts to end, and then for all holds. The attempts come first,
   * since they may need holds on this shard.
   */
  private void drain() {
    if (closed || leader == null || !mayDrain()) {
      return;
    }
    if (phase == Phase.DRAINING_ATTEMPTS && leader.hasSettledItsAttempts()) {
      phase = Phase.DRAINING_HOLDS;
    }
    if (phase == Phase.DRAINING_HOLDS && openPrepares == 0 && isDrained()) {
      phase = Phase.STOPPING;
      pauseLimit.cancel();
      closeLeader();
      propose(SplitCommand.getDefaultInstance(), this::onStopped);
    } else {
      shard.loop.after(shard.loop.timings().rpc().urgentPollMillis, this::drain);
    }
  }

  private boolean mayDrain() {
    return phase == Phase.DRAINING_ATTEMPTS || phase == Phase.DRAINING_HOLDS;
  }

  private boolean isDrained() {
    return !shard.home.hasAttempts() && shard.space.holds() == 0;
  }

  private void onStopped() {
    if (copy == null || !isDrained()) {
      postpone();
      return;
    }
    phase = Phase.SENDING_LAST_WRITES;
    long left = pausedAt + maxPauseMillis() - shard.loop.millis();
    pauseLimit = shard.loop.after(Math.max(1, left), this::postpone);
    shard.save();
    copy.sendLastWrites();
  }

  private void postpone() {
    LOG.info("shard {}: its split is postponed, since it took too long at {}", shard.number, phase);
    phase = Phase.COPYING;
    postponements++;
    if (copy != null) {
      copy.postponeEnd();
    }
    lateCommitsAreOver = shard.openCommitsAreOver();
    retryAt = shard.loop.millis() + shard.loop.timings().shard().splitRetryMillis;
    if (leader == null) {
      open();
    } else {
      var released = waiting;
      waiting = new ArrayList<>();
      released.forEach(it -> serve(it.request, it.reply));
    }
  }

  private void logSplit() {
    invariant(leader == null, "shard %s splits while it serves", shard.number);
    phase = Phase.LOGGING_SPLIT;
    postponements = 0;
    pauseLimit.cancel();
    long bytes = Objects.requireNonNull(copy).bytes();
    var half = copy.describeIn(ownership(shard.number));
    closeCopy();
    propose(
        SplitCommand.newBuilder().setSplit(half).build(),
        () -> {
          LOG.info(
              "shard {}: shard {} takes half of its keys, after a copy of {} KiB and a pause of {} ms",
              shard.number,
              child(),
              bytes >> 10,
              shard.loop.millis() - pausedAt);
          activate(target);
          open();
        });
  }

  private void activate(ShardMap split) {
    target = split;
    phase = Phase.ACTIVATING;
    if (child() == shard.number) {
      report();
      return;
    }
    invariant(target.parentOf(child()) == shard.number, "shard %s is no parent", shard.number);
    var half = ownership(child()).setCopied(shard.owned.copied());
    var step = CopyStep.newBuilder().setActivate(half).setShardTime(shard.clock.applied());
    step.setArchive(
        shard.archiveMark.get().toBuilder()
            .clearKeepAbove()
            .setFirstImage(shard.owned.imageOfChild()));
    var request = Request.newBuilder().setCopy(step).build();
    pending = shard.router.ask(Groups.ofShard(child()), request, _ -> report());
  }

  /**
   * Tells the control group that the split is done. The answer brings the view in which the new
   * shard serves.
   */
  private void report() {
    var request = ControlRequest.newBuilder().setServingShards(target.count());
    pending = ControlRequests.control(shard.router, request, _ -> phase = Phase.SERVING);
  }

  private void propose(SplitCommand command, Runnable applied) {
    new Term(shard).propose(command, applied);
  }

  private Ownership.Builder ownership(int of) {
    return Ownership.newBuilder()
        .setShard(of)
        .setInitialShards(target.initial())
        .setShards(target.count());
  }

  private int child() {
    return target.count() - 1;
  }

  /**
   * Whether this term has numbers left for another try. If not, the split waits for the next
   * leader.
   */
  private boolean hasNumbersLeft() {
    return number + 1 < lastNumber;
  }

  private void closeLeader() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  private void closeCopy() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }
}
