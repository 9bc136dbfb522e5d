package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.programs.Triggered;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.ClusterShape;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A client with a consumer, an expiry and a schedule, which it feeds, pauses and resumes during the
 * faults. Nobody else uses their channels, so it checks them itself: in every snapshot each tuple
 * is in exactly one place, in the end each is in its last place, and no time of the schedule ran
 * twice.
 */
public final class TriggerLoad {
  private static final double SHARE_OF_RUNS = 0.25;
  private static final int BATCHES = 4;
  private static final int BATCH_SIZE = 4;
  private static final int POLL_MILLIS = 700;
  private static final ByteString PROGRAM = Program.pack(List.of(Triggered.class));
  private static final List<String> CHANNELS =
      List.of("parcels", "receipts", "parcels.dead", "offers", "lapsed", "ticks");

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final boolean takesPart;
  private final @Nullable SalesLoad sales;
  private int batchesPut;

  public TriggerLoad(SimulatedCluster fleet, Clients clients, Services services) {
    this.world = fleet.world;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    var theme = fleet.shape.theme();
    this.takesPart =
        (theme == ClusterShape.Theme.PLAIN || theme == ClusterShape.Theme.RESHARDING)
            && random.chance(SHARE_OF_RUNS);
    boolean restores = theme == ClusterShape.Theme.BACKUP || theme == ClusterShape.Theme.ARCHIVE;
    this.sales =
        takesPart || (restores && random.chance(SHARE_OF_RUNS))
            ? new SalesLoad(world, clients, random, services)
            : null;
  }

  public void define() {
    if (sales != null) {
      sales.open();
    }
    if (takesPart) {
      clients.<Admin.Deployed>expectSuccess(
          "a deploy",
          (lane, then) -> lane.admin().deploy(PROGRAM, Map.of(), then),
          _ -> {
            define(
                "deliveries",
                """
                {"kind": "consumer", "type": "deliver", "channel": "parcels", "keyField": "depot",
                 "attempts": 2, "limit": %d}"""
                    .formatted(random.between(2, 6)));
            define(
                "lapses",
                """
                {"kind": "expiry", "channel": "offers", "field": "until", "moveTo": "lapsed"}""");
            define(
                "clock",
                """
                {"kind": "schedule", "type": "tick", "cron": "* * * * * *", "timeField": "at",
                 "overlap": "%s"}"""
                    .formatted(random.pick(List.of("skip", "wait", "allow"))));
          });
    }
  }

  private void define(String name, String spec) {
    var json = Json.parse(ByteString.copyFromUtf8(spec));
    clients.<Json>expectSuccess(
        name, (lane, then) -> lane.triggers().define(name, json, then), _ -> {});
  }

  public void closeAt(Clients restored) {
    if (sales != null) {
      sales.closeAt(restored);
    }
  }

  public void useWithin(int millis) {
    if (sales != null) {
      sales.useWithin(millis);
    }
    if (takesPart) {
      for (int batch = 0; batch < BATCHES; batch++) {
        int first = batch * BATCH_SIZE;
        clients.later("some parcels", random.between(0, millis), () -> put(first));
      }
      clients.later("a pause", random.between(0, millis), this::pause);
      check();
    }
  }

  /** Each number is put twice as a parcel and once as an offer. Offers with odd numbers expire. */
  private void put(int first) {
    var puts = new ArrayList<Map<String, Object>>();
    for (int n = first; n < first + BATCH_SIZE; n++) {
      var key = "k" + n % 3;
      var parcel = Map.of("number", n, "poisoned", isPoisoned(n));
      var offer =
          Map.of(
              "number", n, "until", n % 2 == 0 ? "2500-01-01T00:00:00Z" : "1900-01-01T00:00:00Z");
      puts.add(Map.of("channel", "parcels", "key", key, "tuple", parcel, "count", 2));
      puts.add(Map.of("channel", "offers", "key", key, "tuple", offer));
    }
    var body = LargeChannel.canonical(Map.of("put", puts));
    clients.<Status>expectSuccess(
        "some parcels",
        (lane, then) -> lane.clientService().transact("parcels-" + first, body, then),
        _ -> batchesPut++);
  }

  private static boolean isPoisoned(int number) {
    return number % 7 == 3;
  }

  /** A repeat of the pause may come late, so {@link #check} resumes again and again. */
  private void pause() {
    clients.<Json>ask((lane, then) -> lane.triggers().setPaused("deliveries", true, then), _ -> {});
  }

  private void check() {
    boolean allPut = batchesPut == BATCHES;
    var queries = CHANNELS.stream().map(Patterns::everyKeyOf).toList();
    clients.<Json>ask(
        (lane, then) -> lane.triggers().setPaused("deliveries", false, then), _ -> {});
    clients.<Snapshots.Reading>expectSuccess(
        "the triggers' channels",
        (lane, then) -> lane.clientService().read(queries, 1_000, null, then),
        page -> {
          if (page.next() == null && judge(page.results()) && allPut) {
            world.reach(CoveragePoint.TRIGGERS_DONE);
            List.of("deliveries", "lapses", "clock").forEach(this::delete);
          } else {
            clients.later("the triggers' work", POLL_MILLIS, this::check);
          }
        });
  }

  private void delete(String name) {
    clients.<Json>expectSuccess(name, (lane, then) -> lane.triggers().delete(name, then), _ -> {});
  }

  /** Returns whether all the work is done. */
  private boolean judge(List<List<Row>> results) {
    var counts = results.subList(0, 5).stream().map(TriggerLoad::countsByNumber).toList();
    boolean done = results.getLast().size() >= 2;
    for (int n = 0; n < BATCHES * BATCH_SIZE; n++) {
      int number = n;
      long[] in = counts.stream().mapToLong(it -> it.getOrDefault(number, 0L)).toArray();
      long offers = in[3] + in[4];
      boolean conserved = offers <= 1 && in[0] + in[1] + in[2] == 2 * offers;
      if (!conserved || (isPoisoned(n) && in[1] > 0) || (n % 2 == 0 && in[4] > 0)) {
        world.fail(
            Check.HONEST_ANSWERS,
            "number %d is in %s as %s".formatted(n, CHANNELS, Arrays.toString(in)));
      }
      if (!isPoisoned(n) && in[2] > 0) {
        world.fail(Check.HONEST_ANSWERS, "the sound parcel " + n + " is a dead letter");
      }
      done &= in[0] == 0 && in[4] == n % 2;
    }
    if (results.getLast().stream().anyMatch(tick -> tick.getCount() > 1)) {
      world.fail(Check.HONEST_ANSWERS, "a time of the schedule ran twice");
    }
    return done;
  }

  private static Map<Integer, Long> countsByNumber(List<Row> rows) {
    var counts = new TreeMap<Integer, Long>();
    for (var row : rows) {
      if (Json.parse(row.getTuple()).at(List.of("number")) instanceof Json.Decimal(var number)) {
        counts.merge(number.intValue(), row.getCount(), Long::sum);
      }
    }
    return counts;
  }
}
