package dev.fermata.verification.simulation.stories;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Status;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.faults.Fault;
import dev.fermata.verification.simulation.programs.Tenders;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * A flood of purchases whose service says 202, and posts its answers over a bounded pool of
 * connections. Two to four times as many come as that pool could answer. No accepted one may abort.
 */
final class PostedFlood implements Script {
  private static final ByteString PROGRAM = Program.pack(List.of(Tenders.class));
  private static final ByteString QUOTE = Site.json("{}");
  private static final long CALM_MILLIS = 3_000;

  /** Without admission control, the pool's queue outgrows the quotes' timeout in this time. */
  private static final long FLOOD_MILLIS = 8_000;

  private static final int RETRIES = 3;
  private static final long RETRY_MILLIS = 1_000;

  private final World world;
  private final SeededRandom random;
  private final Site site;
  private final int quotes;
  private final int connections;
  private final long roundTripMillis;
  private final long serviceMillis;

  private final Queue<String> readyTokens = new ArrayDeque<>();
  private int busyConnections;
  private long posts;
  private long postingMillis;
  private int purchases;
  private int open;
  private long commits;

  PostedFlood(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
    this.quotes = random.between(2, 6);
    this.connections = random.between(quotes, 2 * quotes);
    this.roundTripMillis = random.between(5, 20);
    this.serviceMillis = random.scale(5, 300);
    var shape =
        new ClusterShape(
            3,
            3,
            0,
            random.between(1, 4),
            random.between(1, 3),
            false,
            false,
            HomePolicy.DEFAULT,
            ControlTimings.REBUILD_AFTER_MILLIS,
            ClusterShape.Theme.PLAIN);
    this.site = new Site(new SimulatedCluster(world, shape, this::serviceSeenFrom));
  }

  @Override
  public void run() {
    site.found(PROGRAM, Map.of(Tenders.SERVICE, "http://shop"));
    offer(1_000.0 * connections / quotes / roundTripMillis / 4, CALM_MILLIS);
    double limit = 1_000.0 * connections * posts / postingMillis / quotes;
    offer(random.between(2, 4) * limit, FLOOD_MILLIS);
    site.await("the purchases' outcomes", () -> open == 0);
    long awards = site.copiesOn(Tenders.AWARDS);
    if (awards != commits) {
      world.fail(Check.HONEST_ANSWERS, "%d commits left %d awards".formatted(commits, awards));
    }
  }

  private void offer(double perSecond, long millis) {
    for (int n = 0; n < perSecond * millis / 1_000; n++) {
      var id = "p" + purchases++;
      open++;
      world.scheduler.after(random.between(0, (int) millis), () -> submit(id, RETRIES));
    }
    site.pass(millis);
  }

  private void submit(String id, int retries) {
    site.clients()
        .ask(
            Site.start(id, "tender", "{'quotes': %d}".formatted(quotes)),
            outcome -> {
              if (outcome instanceof Outcome.Done) {
                await(id);
              } else if (outcome instanceof Outcome.Unknown) {
                world.scheduler.after(RETRY_MILLIS, () -> submit(id, Integer.MAX_VALUE));
              } else if (retries > 0) {
                world.scheduler.after(RETRY_MILLIS, () -> submit(id, retries - 1));
              } else {
                open--;
              }
            });
  }

  private void await(String id) {
    site.clients()
        .<Status>ask(
            (lane, then) -> lane.clientService().status(id, 60_000, then),
            outcome -> {
              if (!(outcome instanceof Outcome.Done<Status>(var status) && status.hasEnding())) {
                await(id);
              } else if (status.getEnding().getCommitted()) {
                open--;
                commits++;
              } else {
                world.fail(
                    Check.ACCEPTED_WORK,
                    "%s was accepted, and aborted as %s while %d answers waited for a connection"
                        .formatted(id, status.getEnding().getReason(), readyTokens.size()));
              }
            });
  }

  private CallTransport serviceSeenFrom(Loop loop) {
    return (call, then) -> {
      loop.after(1, () -> then.accept(new CallTransport.Responded(202, ByteString.EMPTY)));
      world.scheduler.after(
          serviceMillis,
          () -> {
            readyTokens.add(call.replyToken());
            postMore();
          });
    };
  }

  private void postMore() {
    while (busyConnections < connections && !readyTokens.isEmpty()) {
      busyConnections++;
      post(readyTokens.remove(), world.scheduler.millis());
    }
  }

  /** A post keeps its connection until it has a receipt, or has been told that it is too late. */
  private void post(String token, long sinceMillis) {
    site.clients()
        .<Receipt>ask(
            (lane, then) -> lane.clientService().reply(token, 200, QUOTE, then),
            outcome -> {
              boolean isOver =
                  outcome instanceof Outcome.Done
                      || (outcome instanceof Outcome.Refused<Receipt>(var why, _)
                          && why == Outcome.Why.GONE);
              world.scheduler.after(
                  roundTripMillis,
                  isOver ? () -> free(sinceMillis) : () -> post(token, sinceMillis));
            });
  }

  private void free(long busySinceMillis) {
    posts++;
    postingMillis += world.scheduler.millis() - busySinceMillis;
    busyConnections--;
    postMore();
  }

  @Override
  public ClusterShape shape() {
    return site.fleet().shape;
  }

  @Override
  public long commits() {
    return commits;
  }

  @Override
  public Map<Fault, Long> hits() {
    return Map.of();
  }
}
