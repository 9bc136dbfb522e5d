package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.checker.LeaseBook;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Jobs;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs {@link Jobs} with {@link PullingWorker}s. After a restore, what is left is cancelled. */
public final class JobLoad {
  private static final int JOBS = 12;
  private static final int WORKERS = 3;
  private static final long POLL_MILLIS = 500;
  private static final ByteString PROGRAM = Program.pack(List.of(Jobs.class));

  /** What the workers of one cluster have seen. */
  final class Shop {
    final boolean isRestored;

    /** The tokens of the calls that some worker has set out to end. */
    final Set<String> mayHaveEnded = new HashSet<>();

    private final Clients at;
    private final LeaseBook leases = new LeaseBook(evidence -> world.fail(Check.LEASES, evidence));

    /** By workflow and operation: the answer that was recorded, or that the program has got. */
    private final Map<String, String> answers = new HashMap<>();

    private int unfinished = JOBS;

    private Shop(Clients at, boolean isRestored) {
      this.at = at;
      this.isRestored = isRestored;
      for (int i = 0; i < WORKERS; i++) {
        new PullingWorker(world, at, random, this, (isRestored ? "later" : "worker") + i)
            .claimUntilAllIsDone();
      }
    }

    boolean isDone() {
      return unfinished == 0;
    }

    LeaseBook.Lease leased(LeasedCall call, long leaseMillis, long askedAt) {
      // Shard time counts whole milliseconds, and loses the rest at each change of leader.
      long length = 1_000 * (leaseMillis - 10);
      boolean once = call.intent().getKind() == Intent.Kind.ONCE;
      long notBefore = Math.max(askedAt, submittedAt.getOrDefault(call.workflow(), 0L));
      var id = Long.toHexString(call.lease());
      return leases.leased(call.name(), id, once, length, notBefore, world.micros());
    }

    void recorded(LeasedCall call, String ref) {
      if (!call.intent().getDetached()) {
        agree(call.workflow(), call.intent().getOperation(), ref);
      }
    }

    private void agree(String workflow, String operation, String ref) {
      var earlier = answers.putIfAbsent(workflow + "/" + operation, ref);
      if (earlier != null && !earlier.equals(ref) && !isRestored) {
        world.fail(
            Check.HONEST_ANSWERS,
            "%s of %s has the answers '%s' and '%s'".formatted(operation, workflow, earlier, ref));
      }
    }

    private void await(String id) {
      at.<Status>retryUntilKnown(
          "the job " + id,
          (lane, then) -> lane.clientService().status(id, POLL_MILLIS, then),
          outcome -> {
            if (!(outcome instanceof Outcome.Done<Status>(var status))) {
              end(isRestored, id, outcome);
            } else if (status.hasPaused() || status.getAfterCommit().getFailed() > 0) {
              sendAgain(id, status);
            } else if (!status.hasEnding() || status.getAfterCommit().getPending() > 0) {
              at.later("the job " + id, POLL_MILLIS, () -> await(id));
            } else {
              end(isRestored || status.getEnding().getCommitted(), id, status);
              judge(id, status);
            }
          });
    }

    /** A deed whose lease ran out waits for an operator if its key seems to have expired since. */
    private void sendAgain(String id, Status status) {
      if (!isRestored && world.clockJumpsMillis() < Duration.ofHours(23).toMillis()) {
        world.fail(Check.HONEST_ANSWERS, "the job %s is held up: %s".formatted(id, status));
      }
      var failed = ResolveCalls.newBuilder().setWorkflow(id).setOnlyFailed(true).build();
      var repair = status.hasPaused() ? Intervention.resume(id) : Intervention.resolve(failed);
      at.<Status>retryUntilKnown(
          "the repair of " + id,
          (lane, then) -> lane.clientService().intervene(repair, then),
          _ -> at.later("the job " + id, POLL_MILLIS, () -> await(id)));
    }

    private void judge(String id, Status status) {
      if (status.getEnding().getCommitted()) {
        var done = Json.parse(status.getEnding().getResult().toStringUtf8(), Jobs.Done.class);
        agree(id, "cast", done.cast());
        agree(id, "engrave", done.engraved());
      }
    }

    private void end(boolean asExpected, String id, Object outcome) {
      if (!asExpected) {
        world.fail(Check.HONEST_ANSWERS, "the job %s ended with %s".formatted(id, outcome));
      }
      if (--unfinished == 0) {
        world.reach(CoveragePoint.JOBS_DONE);
      }
    }
  }

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final boolean isUsed;
  private final Map<String, Long> submittedAt = new HashMap<>();

  public JobLoad(SimulatedCluster fleet, Clients clients) {
    this.world = fleet.world;
    this.clients = clients;
    random = SeededRandom.of(world);
    isUsed = fleet.shape.theme() != ClusterShape.Theme.PURGING && random.chance(0.3);
  }

  public void open() {
    if (isUsed) {
      var services = Map.of(Jobs.SERVICE, PulledServices.ADDRESS);
      clients.<Admin.Deployed>expectSuccess(
          "a deploy", (lane, then) -> lane.admin().deploy(PROGRAM, services, then), _ -> {});
    }
  }

  public void useWithin(int millis) {
    if (!isUsed) {
      return;
    }
    var shop = new Shop(clients, false);
    for (int i = 0; i < JOBS; i++) {
      var id = "job" + i;
      clients.later("a job", random.between(0, millis), () -> submit(id, shop));
    }
  }

  public void closeAt(Clients restored) {
    if (!isUsed) {
      return;
    }
    var shop = new Shop(restored, true);
    for (int i = 0; i < JOBS; i++) {
      var id = "job" + i;
      restored.<Status>retryUntilKnown(
          "the cancel of " + id,
          (lane, then) -> lane.clientService().cancel(id, then),
          _ -> shop.await(id));
    }
  }

  private void submit(String id, Shop shop) {
    var input = ByteString.copyFromUtf8(Json.write(new Jobs.Job(id)));
    submittedAt.put(id, world.micros());
    clients.<Status>expectSuccess(
        "the start of " + id,
        (lane, then) -> lane.clientService().start(id, "job", input, "", then),
        _ -> shop.await(id));
  }
}
