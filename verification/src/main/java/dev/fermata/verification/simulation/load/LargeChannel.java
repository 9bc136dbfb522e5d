package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.programs.Warehouse;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client with one channel that no task may scan whole. It counts, searches and reads it during
 * the faults. Nobody else uses the channel, so it checks the answers itself.
 */
public final class LargeChannel {
  private static final String KEY = "hall";
  private static final int PUTS_AT_ONCE = 40;
  private static final int MAX_CRATES = 1_000;
  private static final double SHARE_OF_RUNS = 0.3;
  private static final ByteString PROGRAM = Program.pack(List.of(Warehouse.class));

  private final World world;
  private final Clients clients;
  private final SeededRandom random;

  /** Even. It is 0 in most runs, and in all whose budgets would take too many to exceed. */
  private final int crates;

  public LargeChannel(SimulatedCluster fleet, Clients clients) {
    this.world = fleet.world;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    int enough = Math.ceilDiv(fleet.shape.bounds().taskSteps() + 1, PUTS_AT_ONCE) * PUTS_AT_ONCE;
    this.crates =
        enough <= MAX_CRATES
                && (fleet.shape.theme() == ClusterShape.Theme.PLAIN
                    || fleet.shape.theme() == ClusterShape.Theme.RESHARDING)
                && random.chance(SHARE_OF_RUNS)
            ? enough
            : 0;
  }

  public void fill() {
    if (crates > 0) {
      clients.<Admin.Deployed>expectSuccess(
          "a deploy", (lane, then) -> lane.admin().deploy(PROGRAM, Map.of(), then), _ -> fill(0));
    }
  }

  /** Uses the channel at some time within so many milliseconds. */
  public void useWithin(int millis) {
    if (crates > 0) {
      clients.later("a survey", random.between(0, millis), this::survey);
      clients.later("a large read", random.between(0, millis), () -> read(null, 0));
    }
  }

  private void fill(int first) {
    if (first == crates) {
      return;
    }
    var puts =
        IntStream.range(first, first + PUTS_AT_ONCE)
            .mapToObj(n -> new Warehouse.Crate(n % 2 == 0, n % 2 == 1 || n == crates - 2, n))
            .map(crate -> Map.of("channel", Warehouse.CHANNEL, "key", KEY, "tuple", crate))
            .toList();
    var body = canonical(Map.of("put", puts));
    clients.<Status>expectSuccess(
        "filling a large channel",
        (lane, then) -> lane.clientService().transact("crates-" + first, body, then),
        _ -> fill(first + PUTS_AT_ONCE));
  }

  private void survey() {
    var input = canonical(new Warehouse.Survey(KEY));
    clients.<Status>expectSuccess(
        "a survey",
        (lane, then) -> lane.clientService().start("survey", "survey", input, "", then),
        status -> {
          var expected = canonical(new Warehouse.Findings(crates / 2, crates - 2));
          if (!status.hasEnding()) {
            clients.later("a survey", 500, this::survey);
          } else if (!status.getEnding().getResult().equals(expected)) {
            world.fail(
                Check.HONEST_ANSWERS,
                "the survey of %d crates ended with %s"
                    .formatted(crates, status.getEnding().getResult().toStringUtf8()));
          }
        });
  }

  private void read(@Nullable String after, int rowsBefore) {
    var match = dev.fermata.core.tuple.Json.parse(canonical(Map.of("sealed", true)));
    var pattern = Patterns.ofMatch(Limits.channel(Warehouse.CHANNEL, KEY), match);
    var queries = List.of(Query.newBuilder().setPattern(pattern).build());
    clients.<Snapshots.Reading>retryUntilKnown(
        "a large read",
        (lane, then) -> lane.clientService().read(queries, Snapshots.MAX_ROWS, after, then),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Snapshots.Reading>(var page))) {
            read(null, 0); // Its snapshot has expired.
            return;
          }
          int rows = rowsBefore + page.results().getFirst().size();
          if (page.next() != null) {
            read(page.next(), rows);
          } else if (rows != crates / 2) {
            world.fail(
                Check.HONEST_ANSWERS, "a read found %d of %d crates".formatted(rows, crates / 2));
          }
        });
  }

  static ByteString canonical(Object value) {
    return ByteString.copyFromUtf8(Json.canonical(Json.write(value)));
  }
}
