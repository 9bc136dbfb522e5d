package dev.fermata.core.worker;

import static java.util.Objects.requireNonNull;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Turn;
import dev.fermata.core.schema.TurnOutcome;
import dev.fermata.core.space.KeptTurns;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of one workflow's conflicts. It keeps the workflow's age as a contender, and
 * asks the shard that refused an attempt for a turn before the next attempt. So it does when checks
 * keep failing, since a workflow that changes nothing makes no attempts.
 */
final class ConflictRetry {
  /** After this many checks have failed in a row, the next try needs a turn. */
  private static final int FAILED_CHECKS_FOR_QUEUEING = 3;

  /** How much longer a turn may be than the one before, so that one stall counts for little. */
  private static final int MAX_TURN_GROWTH = 4;

  private static final int RENEWALS_BEFORE_A_LAPSE = 4;

  private static final long NO_TRY = -1;

  /** A turn that it will ask for once its rewind has come to this channel. */
  private record DeferredTurn(Part part, ChannelId channel) {
    boolean isNeededFor(Find find) {
      return find.getPattern().getChannel().equals(channel);
    }
  }

  private final Loop loop;
  private final Router router;
  private final Chains chains;
  private Contender contender;

  /** Set while it shares a turn with others. */
  private @Nullable Chain chain;

  private @Nullable DeferredTurn deferred;

  /** False once it has been let into a team, and made an attempt that was not part of its chain. */
  private boolean fitsChains = true;

  private @Nullable Conflict conflict;

  /** By shard: its turns, and its place in a queue. */
  private final Map<Integer, Part> turns = new TreeMap<>();

  /** Whether its last retry may have left an earlier match false, since a reply had followed. */
  private boolean mustCheck;

  private boolean hadOffer;
  private int failedChecks;
  private long tryBegan = NO_TRY;
  private long triedMillis;
  private long turnMillis;
  private Runnable stopQueueing = () -> {};
  private Runnable stopRenewing = () -> {};

  ConflictRetry(String workflow, Loop loop, Router router, Chains chains) {
    this.chains = chains;
    this.loop = loop;
    this.router = router;
    this.contender = Contender.newBuilder().setWorkflow(workflow).build();
  }

  /** Splits claims and deltas by shard. */
  List<Part> parts(List<Claim> claims, List<Delta> deltas) {
    var parts = new TreeMap<Integer, Part.Builder>();
    for (var claim : claims) {
      partOf(claim.getPattern().getChannel().getKey(), parts).addClaims(claim);
    }
    for (var delta : deltas) {
      partOf(delta.getChannel().getKey(), parts).addDeltas(delta);
    }
    return parts.values().stream().map(Part.Builder::build).toList();
  }

  /** The home has the contender of the last attempt, which may lack a conflict counted since. */
  void restore(Contender stored) {
    if (stored.getSince() != 0) {
      int conflicts = Math.max(stored.getConflicts(), contender.getConflicts());
      contender = stored.toBuilder().setConflicts(conflicts).build();
    }
  }

  /**
   * Returns the contender for a new attempt. Its age is fixed at the first attempt. A turn on one
   * of the attempt's shards is left for the attempt to use.
   */
  Contender attempt(List<Part> parts, long wallMillis) {
    fixAge(wallMillis);
    endTry();
    leaveChain();
    if (!turns.isEmpty()) {
      var used = new TreeMap<>(turns);
      used.keySet().retainAll(parts.stream().map(Part::getShard).toList());
      turns.keySet().removeAll(used.keySet());
      giveUpTurns();
      if (isSlow() || KeptTurns.outlastAFailureOf(contender)) {
        turns.putAll(used); // They must still be renewed, or given up if no other attempt follows.
      }
    }
    return contender;
  }

  /** Adds an attempt that is about to be made to its chain. Returns whom it follows, or "". */
  String follow(List<Part> parts) {
    if (chain == null) {
      fitsChains &= deferred == null;
      return "";
    }
    fitsChains = chain.isReader(contender.getWorkflow());
    return fitsChains ? chain.add(contender.getWorkflow(), parts) : "";
  }

  /** Whether these reads must wait for its turn, or for another workflow of its chain. */
  boolean mustWaitToRead(List<Find> finds) {
    if (deferred != null) {
      return finds.stream().anyMatch(deferred::isNeededFor);
    }
    boolean waits = chain != null && !chain.tryToRead(contender.getWorkflow(), finds);
    if (chain != null && !waits && tryBegan == NO_TRY) {
      tryBegan = loop.millis(); // Waiting for its team does not make it a slow contender.
    }
    return waits;
  }

  void awaitReading(Runnable then) {
    if (deferred == null) {
      requireNonNull(chain).awaitReading(contender.getWorkflow(), then);
      return;
    }
    var part = deferred.part();
    deferred = null;
    keepQueueing(part, loop.timings().commit().firstQueuePollMillis, false, _ -> then.run());
  }

  /** What its predecessors have staged for this take, or null. Each turn has one such guess. */
  @Nullable Found offer(Find find) {
    if (chain == null || hadOffer || !chain.isReader(contender.getWorkflow())) {
      return null;
    }
    var page = chain.offer(find);
    hadOffer = page != null;
    return page;
  }

  private void leaveChain() {
    deferred = null;
    if (chain != null) {
      chain.leave(contender.getWorkflow());
      chain = null;
      hadOffer = false;
    }
  }

  /**
   * Notes a retry that may leave an earlier match false. That needs a turn of its own, since its
   * next review must see committed tuples.
   */
  void retriesInPart() {
    mustCheck = true;
    fitsChains = false;
    leaveChain();
  }

  /** Whether it must check its claims before its next attempt. It says so once for each retry. */
  boolean takeMustCheck() {
    boolean must = mustCheck;
    mustCheck = false;
    return must;
  }

  void met(Conflict met) {
    conflict = met;
  }

  /** Counts a check that found false claims. Returns whether the next try needs a turn. */
  boolean checkFailed() {
    return ++failedChecks >= FAILED_CHECKS_FOR_QUEUEING;
  }

  boolean hasTurn() {
    return !turns.isEmpty();
  }

  /** Returns and clears the last attempt's conflict, or null if the run has already handled it. */
  @Nullable Conflict takeConflict() {
    var met = conflict;
    conflict = null;
    return met;
  }

  /**
   * Asks the part's shard for a turn. Once that is granted, calls back with those of the part's
   * claims that the shard knows to be false. If the line is for a counter, it may call back with
   * them at once, and the turn comes with {@link #awaitReading}.
   */
  void queue(Part part, Consumer<List<Claim>> granted) {
    fixAge(loop.wallMillis());
    int conflicts = Math.max(contender.getConflicts() + 1, failedChecks);
    contender = contender.toBuilder().setConflicts(conflicts).build();
    endTry();
    leaveChain();
    // With several busy shards, the first turn must outlast one lost try for each other one.
    long most = Math.max(loop.timings().commit().firstLongTurnMillis, MAX_TURN_GROWTH * turnMillis);
    turnMillis = Math.min(2 * triedMillis, most);
    keepQueueing(part, loop.timings().commit().firstQueuePollMillis, true, granted);
  }

  /**
   * Gives up the turns and the place in a queue. A workflow must not keep either while it waits for
   * something else.
   */
  void leave() {
    stopQueueing.run();
    stopQueueing = () -> {};
    stopRenewing.run();
    leaveChain();
    giveUpTurns();
    failedChecks = 0;
    tryBegan = NO_TRY;
    triedMillis = 0;
    turnMillis = 0;
  }

  private void giveUpTurns() {
    tellShards(Turn.newBuilder().setDone(true));
    turns.clear();
  }

  /** A shard lets a turn lapse in case its worker has died, so a longer one must be renewed. */
  private void renewFor(long leftMillis) {
    stopRenewing.run();
    long lapseMillis = loop.timings().commit().maxConflictTurnMillis;
    if (leftMillis > lapseMillis) {
      long gapMillis = lapseMillis / RENEWALS_BEFORE_A_LAPSE;
      Runnable renew =
          () -> {
            tellShards(Turn.newBuilder().setRenew(true));
            renewFor(leftMillis - gapMillis);
          };
      stopRenewing = loop.after(gapMillis, renew)::cancel;
    }
  }

  private void tellShards(Turn.Builder news) {
    for (var part : turns.values()) {
      if (router.isLeaderless(Groups.ofShard(part.getShard()))) {
        continue; // The next leader has no turns, and such requests would pile up.
      }
      var request = SpaceRequest.newBuilder().setTurn(news.setContender(contender).setPart(part));
      router.askSpace(part.getShard(), request, 0, _ -> {});
    }
  }

  private void fixAge(long wallMillis) {
    if (contender.getSince() == 0) {
      contender = contender.toBuilder().setSince(wallMillis).build();
    }
  }

  private void endTry() {
    if (tryBegan != NO_TRY) {
      triedMillis += loop.millis() - tryBegan;
      tryBegan = NO_TRY;
    }
  }

  private boolean isSlow() {
    return turnMillis > loop.timings().commit().conflictTurnMillis;
  }

  private void keepQueueing(
      Part part, long waitMillis, boolean mayRewindFirst, Consumer<List<Claim>> granted) {
    turns.put(part.getShard(), part); // Now, so that leave() gives up a place in the queue.
    var ask = Turn.newBuilder().setContender(contender).setPart(part);
    if (isSlow()) {
      ask.setTurnMillis(turnMillis);
    }
    if (fitsChains) {
      ask.setTeam(chains.teamOf(contender.getWorkflow())).setMayRewindFirst(mayRewindFirst);
    }
    var request =
        router.askSpace(
            part.getShard(),
            SpaceRequest.newBuilder().setTurn(ask.setWaitMillis(waitMillis)),
            waitMillis,
            response -> {
              stopQueueing = () -> {};
              var outcome = response.getTurn();
              if (outcome.getGranted()) {
                begin(outcome);
                granted.accept(staleClaims(part, outcome));
              } else if (outcome.getStaleCount() > 0) {
                turns.remove(part.getShard());
                deferred = new DeferredTurn(part, outcome.getStale(0).getChannel());
                granted.accept(staleClaims(part, outcome));
              } else {
                long longer = Math.min(2 * waitMillis, loop.timings().commit().maxQueuePollMillis);
                stopQueueing =
                    loop.after(
                            loop.timings().commit().queueRefusedMillis,
                            () -> keepQueueing(part, longer, mayRewindFirst, granted))
                        ::cancel;
              }
            });
    stopQueueing = request::cancel;
  }

  private void begin(TurnOutcome turn) {
    if (turn.hasTeamTurn()) {
      chain = chains.of(turn.getTeamTurn());
    } else {
      tryBegan = loop.millis();
      renewFor(turnMillis);
    }
  }

  private static List<Claim> staleClaims(Part part, TurnOutcome outcome) {
    return part.getClaimsList().stream()
        .filter(claim -> outcome.getStaleList().contains(claim.getPattern()))
        .toList();
  }

  private Part.Builder partOf(String key, Map<Integer, Part.Builder> parts) {
    return parts.computeIfAbsent(router.shardOf(key), shard -> Part.newBuilder().setShard(shard));
  }
}
