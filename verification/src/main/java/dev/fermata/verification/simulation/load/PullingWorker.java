package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.DeedGate;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.verification.checker.LeaseBook.Lease;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Jobs;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.List;

/**
 * A worker that claims the calls of {@link Jobs}. It repeats its claims at several nodes at once,
 * and with some calls it dies, stalls beyond its lease, fails, or answers after a 202.
 */
final class PullingWorker {
  private static final int OK = 200;
  private static final int ACCEPTED = 202;
  private static final int FAILED = 503;

  /** Each call is answered in the end, so that its workflow can finish. */
  private static final int MAX_MISHAPS = 2;

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final JobLoad.Shop shop;
  private final String name;
  private final long leaseMillis;
  private int claims;

  PullingWorker(World world, Clients clients, SeededRandom random, JobLoad.Shop shop, String name) {
    this.world = world;
    this.clients = clients;
    this.random = random;
    this.shop = shop;
    this.name = name;
    this.leaseMillis = random.scale(500, 6_000);
  }

  void claimUntilAllIsDone() {
    if (shop.isDone()) {
      return;
    }
    var claim =
        new Claim(
            Jobs.SERVICE,
            name + "-" + ++claims,
            random.between(1, 6),
            random.between(0, 2_000),
            leaseMillis);
    long askedAt = world.micros();
    clients.<List<LeasedCall>>expectSuccess(
        "the claim " + claim.id(),
        (lane, then) -> lane.clientService().claims().send(claim, () -> false, then),
        calls -> {
          if (calls.size() > claim.limit()) {
            world.fail(Check.LEASES, "%s got %d calls".formatted(claim, calls.size()));
          }
          var leases = calls.stream().map(it -> shop.leased(it, leaseMillis, askedAt)).toList();
          if (!calls.isEmpty() && random.chance(0.3)) {
            claimAgain(claim, calls, leases);
          } else {
            work(calls, leases);
          }
        });
  }

  /** Acts as if the response had been lost. Only a silent home's calls may be left out. */
  private void claimAgain(Claim claim, List<LeasedCall> calls, List<Lease> leases) {
    long askedAt = world.micros();
    clients.<List<LeasedCall>>expectSuccess(
        "the repeat of the claim " + claim.id(),
        (lane, then) -> lane.clientService().claims().send(claim, () -> false, then),
        again -> {
          boolean prompt = world.micros() - askedAt < 1_000 * DeedGate.MAX_WORD_AGE_MILLIS;
          for (int i = 0; i < calls.size(); i++) {
            var call = calls.get(i);
            if (again.stream().anyMatch(it -> isSameLease(it, call))) {
              world.reach(CoveragePoint.CLAIM_REPEATED);
              leases.get(i).renewed(askedAt);
            } else if (prompt && leases.get(i).surelyLastsUntil(world.micros()) && isOpen(call)) {
              world.fail(Check.LEASES, "the repeat of %s lacks %s".formatted(claim, call.name()));
            }
          }
          work(calls, leases);
        });
  }

  private static boolean isSameLease(LeasedCall one, LeasedCall other) {
    return one.token().equals(other.token()) && one.lease() == other.lease();
  }

  private void work(List<LeasedCall> calls, List<Lease> leases) {
    for (int i = 0; i < calls.size(); i++) {
      work(calls.get(i), leases.get(i));
    }
    clients.later("a worker's pause", random.scale(1, 200), this::claimUntilAllIsDone);
  }

  private void work(LeasedCall call, Lease lease) {
    boolean isCareful = call.intent().getRepeat().getAttempts() >= MAX_MISHAPS;
    switch (isCareful ? -1 : random.between(0, 9)) {
      case 0 -> world.trace(() -> name + " dies with " + call.name());
      case 1 -> clients.later("a stall", 2 * leaseMillis, () -> beat(call, lease, 1));
      case 2, 3 -> beat(call, lease, random.between(1, 5));
      case 4 -> respond(call, lease, FAILED, () -> {});
      case 5 -> respond(call, lease, ACCEPTED, () -> answerWithin(3 * leaseMillis, call));
      default -> answerWithin(leaseMillis / 2, call);
    }
  }

  private void beat(LeasedCall call, Lease lease, int beats) {
    long askedAt = world.micros();
    clients.<Receipt>retryUntilKnown(
        "a heartbeat for " + call.workflow(),
        (lane, then) -> lane.clientService().leases().heartbeat(call.token(), call.lease(), then),
        outcome -> {
          if (outcome instanceof Outcome.Done) {
            lease.renewed(askedAt);
          } else if (lease.surelyLastsUntil(world.micros()) && isOpen(call)) {
            world.fail(
                Check.LEASES, "the lease %s of %s ended early".formatted(lease, call.name()));
          } else {
            world.reach(CoveragePoint.LEASE_ENDED);
          }
          if (beats > 1) {
            clients.later("a long job", leaseMillis / 2, () -> beat(call, lease, beats - 1));
          } else {
            answerWithin(1, call);
          }
        });
  }

  private void respond(LeasedCall call, Lease lease, int status, Runnable next) {
    lease.giveUp(world.micros());
    if (status == ACCEPTED || call.intent().getKind() == Intent.Kind.ONCE) {
      shop.mayHaveEnded.add(call.token());
    }
    clients.<Receipt>retryUntilKnown(
        "a response for " + call.workflow(),
        (lane, then) ->
            lane.clientService()
                .leases()
                .respond(call.token(), call.lease(), status, ByteString.EMPTY, List.of(), then),
        _ -> next.run());
  }

  private void answerWithin(long millis, LeasedCall call) {
    clients.later("a job", random.scale(1, millis), () -> answer(call));
  }

  private void answer(LeasedCall call) {
    var ref = name + "-" + Long.toHexString(call.lease());
    var body = ByteString.copyFromUtf8(Json.write(new Jobs.Work(ref)));
    shop.mayHaveEnded.add(call.token());
    clients.<Receipt>retryUntilKnown(
        "an answer for " + call.workflow(),
        (lane, then) -> lane.clientService().reply(call.token(), OK, body, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Receipt>(var it) && it == Receipt.RECORDED) {
            shop.recorded(call, ref);
          }
        });
  }

  private boolean isOpen(LeasedCall call) {
    return !shop.isRestored && !shop.mayHaveEnded.contains(call.token());
  }
}
