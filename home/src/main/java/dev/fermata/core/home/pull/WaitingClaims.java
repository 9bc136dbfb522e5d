package dev.fermata.core.home.pull;

import dev.fermata.core.home.tables.ClaimRecords;
import dev.fermata.core.home.task.HomeLog;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.CallClaim;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.OfferedCall;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/** The claims that wait for the calls of one {@link Offers.Source}. The oldest is served first. */
final class WaitingClaims {
  /** Even a claim that will not wait gives {@link Offers} the time to ask every home. */
  private static final long MIN_WAIT_MILLIS = 2 * ShardTimings.TICK_MILLIS;

  private record Waiter(CallClaim claim, Consumer<HomeResponse> reply, Loop.Timer timeout) {}

  private final ClaimRecords records;
  private final HomeLog homeLog;
  private final Router router;
  private final Loop loop;
  private final Offers offers;

  /** By claim id. Each holds a worker's request open, so the nodes' limits on those bound this. */
  private final SequencedMap<String, Waiter> waiters = new LinkedHashMap<>();

  /** The ids of the claims whose records the log has yet to apply. */
  private final Set<String> recording = new HashSet<>();

  /** The sum of the waiters' limits. */
  private long wanted;

  WaitingClaims(
      Offers.Source source, ClaimRecords records, HomeLog homeLog, Router router, Loop loop) {
    this.records = records;
    this.homeLog = homeLog;
    this.router = router;
    this.loop = loop;
    this.offers = new Offers(source, router, loop, this::match);
  }

  void add(CallClaim asked, Consumer<HomeResponse> reply) {
    var id = asked.getId();
    if (recording.contains(id) || !ClaimRecords.takesCalls(asked, records.find(asked))) {
      record(asked, List.of(), reply);
      return;
    }
    var claim = asked;
    var replies = reply;
    if (waiters.containsKey(id)) {
      var earlier = remove(id);
      replies = earlier.reply.andThen(reply);
      if (earlier.claim.getAsker() != asked.getAsker()) {
        claim = asked.toBuilder().clearAsker().build();
      }
    }
    long waitMillis = Math.max(claim.getWaitMillis(), MIN_WAIT_MILLIS);
    waiters.put(id, new Waiter(claim, replies, loop.after(waitMillis, () -> giveUp(id))));
    wanted += claim.getLimit();
    match();
  }

  void tick() {
    offers.tick();
    match();
  }

  boolean isIdle() {
    return waiters.isEmpty() && recording.isEmpty() && offers.isIdle();
  }

  void close() {
    waiters.values().forEach(waiter -> waiter.timeout.cancel());
    offers.close();
  }

  private void match() {
    while (!waiters.isEmpty() && offers.hasAny()) {
      var waiter = remove(waiters.firstEntry().getKey());
      // Calls that went to a dead node would wait until their offers lapse.
      boolean isLost = router.pinger().isSuspect(waiter.claim.getNode());
      record(waiter.claim, isLost ? List.of() : offers.take(waiter.claim.getLimit()), waiter.reply);
    }
    if (!waiters.isEmpty()) {
      offers.poll(wanted);
    }
  }

  /** An empty record keeps a late copy of this claim from getting calls that nobody awaits. */
  private void giveUp(String id) {
    var waiter = remove(id);
    record(waiter.claim, List.of(), waiter.reply);
  }

  private Waiter remove(String id) {
    var waiter = Objects.requireNonNull(waiters.remove(id));
    waiter.timeout.cancel();
    wanted -= waiter.claim.getLimit();
    return waiter;
  }

  private void record(CallClaim claim, List<OfferedCall> calls, Consumer<HomeResponse> reply) {
    long nonce = loop.random().nextLong();
    var command = HomeCommand.newBuilder();
    long lease = ClaimRecords.leaseOf(nonce, router.view().getCluster());
    command.setClaim(claim.toBuilder().addAllCalls(calls).setNonce(nonce).setLease(lease));
    recording.add(claim.getId());
    homeLog.propose(
        command.build(),
        response -> {
          recording.remove(claim.getId());
          if (response.getClaimed().getNonce() != nonce) {
            offers.decline(calls);
          }
          reply.accept(response);
        });
  }
}
