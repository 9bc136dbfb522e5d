package dev.fermata.core.worker;

import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Conflict;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Reservation;
import dev.fermata.core.schema.SpaceRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's side of one workflow's conflicts. It keeps the workflow's age as a contender, and
 * asks the shard that refused an attempt for a reservation before the next attempt.
 */
final class ConflictRetry {

  private final Loop loop;
  private final Router router;
  private Contender contender;
  private @Nullable Conflict conflict;
  private @Nullable Part reservation;
  private Runnable stopQueueing = () -> {};

  ConflictRetry(String workflow, Loop loop, Router router) {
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

  void restore(Contender stored) {
    if (stored.getSince() != 0) {
      contender = stored;
    }
  }

  /**
   * Returns the contender for a new attempt. Its age is fixed at the first attempt. A reservation
   * on one of the attempt's shards is left for the attempt to use.
   */
  Contender attempt(List<Part> parts, long wallMillis) {
    if (contender.getSince() == 0) {
      contender = contender.toBuilder().setSince(wallMillis).build();
    }
    var held = reservation;
    if (held != null && parts.stream().anyMatch(part -> part.getShard() == held.getShard())) {
      reservation = null;
    }
    return contender;
  }

  void met(Conflict met) {
    conflict = met;
  }

  /** Returns and clears the last attempt's conflict, or null if the run has already handled it. */
  @Nullable Conflict takeConflict() {
    var met = conflict;
    conflict = null;
    return met;
  }

  /**
   * Asks the part's shard for a reservation. Once that is granted, calls back with those of the
   * part's claims that the shard knows to be false.
   */
  void queue(Part part, Consumer<List<Claim>> granted) {
    contender = contender.toBuilder().setConflicts(contender.getConflicts() + 1).build();
    keepQueueing(part, loop.timings().commit().firstQueuePollMillis, granted);
  }

  /**
   * Gives up the reservation or the place in the queue. A workflow must not keep either while it
   * waits for something else.
   */
  void leave() {
    stopQueueing.run();
    stopQueueing = () -> {};
    if (reservation != null) {
      var done =
          Reservation.newBuilder().setContender(contender).setPart(reservation).setDone(true);
      router.askSpace(
          reservation.getShard(), SpaceRequest.newBuilder().setReservation(done), 0, _ -> {});
      reservation = null;
    }
  }

  private void keepQueueing(Part part, long waitMillis, Consumer<List<Claim>> granted) {
    reservation = part; // Set now, so that leave() also gives up a place in the queue.
    var ask = Reservation.newBuilder().setContender(contender).setPart(part);
    var request =
        router.askSpace(
            part.getShard(),
            SpaceRequest.newBuilder().setReservation(ask.setWaitMillis(waitMillis)),
            waitMillis,
            response -> {
              stopQueueing = () -> {};
              if (response.getReservation().getGranted()) {
                var stale = response.getReservation().getStaleList();
                granted.accept(
                    part.getClaimsList().stream()
                        .filter(claim -> stale.contains(claim.getPattern()))
                        .toList());
              } else {
                long longer = Math.min(2 * waitMillis, loop.timings().commit().maxQueuePollMillis);
                stopQueueing =
                    loop.after(
                            loop.timings().commit().queueRefusedMillis,
                            () -> keepQueueing(part, longer, granted))
                        ::cancel;
              }
            });
    stopQueueing = request::cancel;
  }

  private Part.Builder partOf(String key, Map<Integer, Part.Builder> parts) {
    return parts.computeIfAbsent(router.shardOf(key), shard -> Part.newBuilder().setShard(shard));
  }
}
