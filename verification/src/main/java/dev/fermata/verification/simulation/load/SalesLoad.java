package dev.fermata.verification.simulation.load;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.verification.simulation.programs.Sales;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A consumer and a schedule whose workflows make deeds at the {@link Till}. An operator pauses,
 * changes, deletes and defines them, and cancels each run that waits for a person. No deed may be
 * made twice, and each sale that is closed must say truly whether it is paid.
 */
final class SalesLoad {
  static final int ATTEMPTS = 3;

  private static final int SALES = 15;
  private static final int CRATES = 3;
  private static final int POLL_MILLIS = 900;
  private static final int WATCH_RESTORED_MILLIS = 5_000;
  private static final ByteString PROGRAM = Program.pack(List.of(Sales.class));
  private static final List<String> TRIGGERS = List.of("seller", "wages");

  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final Till till;
  private final boolean onlyPausesSeller;
  private boolean isCalm;

  SalesLoad(World world, Clients clients, SeededRandom random, Services services) {
    this.world = world;
    this.clients = clients;
    this.random = random;
    this.till = new Till(world, random);
    this.onlyPausesSeller = random.chance(0.2);
    services.add(Sales.SERVICE, till::serve);
    services.addRecord(till::save);
  }

  void open() {
    var puts = new ArrayList<Map<String, Object>>();
    for (int n = 0; n < SALES; n++) {
      puts.add(Map.of("channel", "sales", "key", "k" + n % 4, "tuple", Map.of("number", n)));
    }
    puts.add(Map.of("channel", "crates", "key", "", "tuple", Map.of(), "count", CRATES));
    var body = LargeChannel.canonical(Map.of("put", puts));
    clients.<Status>expectSuccess(
        "the sales", (lane, then) -> lane.clientService().transact("sales", body, then), _ -> {});
    clients.<Admin.Deployed>expectSuccess(
        "a deploy",
        (lane, then) -> lane.admin().deploy(PROGRAM, Map.of(Sales.SERVICE, "http://till"), then),
        _ -> {});
  }

  void useWithin(int millis) {
    var all = LargeChannel.canonical(Map.of("number", CRATES));
    clients.<Status>ask(
        (lane, then) -> lane.clientService().start("hoarder", "hoardCrates", all, "", then),
        _ -> {});
    for (int i = 0; i < 6; i++) {
      clients.later("a change of a trigger", random.between(0, millis), this::meddle);
    }
    clients.later("calm for the sales", millis + 3_000, () -> isCalm = true);
    check();
  }

  /** Lets a restored cluster's triggers run unasked for a while, and then ends all their work. */
  void closeAt(Clients restored) {
    restored.later("the restored triggers", WATCH_RESTORED_MILLIS, () -> deleteAll(restored));
  }

  private void meddle() {
    var name = random.chance(0.7) ? "seller" : "wages";
    int kind = name.equals("seller") && onlyPausesSeller ? 0 : random.between(0, 2);
    if (name.equals("seller") && kind > 0) {
      till.onLapse();
    }
    Clients.Request<Json> change =
        switch (kind) {
          case 0 -> (lane, then) -> lane.triggers().setPaused(name, true, then);
          case 1 -> (lane, then) -> lane.triggers().delete(name, then);
          default -> (lane, then) -> lane.triggers().define(name, specOf(name, true), then);
        };
    clients.ask(change, _ -> {});
  }

  /** Any change may come late, so this puts the triggers right again and again. */
  private void check() {
    var queries = List.of(Patterns.everyKeyOf("sales"), Patterns.everyKeyOf("sales.closed"));
    clients.<Snapshots.Reading>expectSuccess(
        "the sales' channels",
        (lane, then) -> lane.clientService().read(queries, 1_000, null, then),
        page -> {
          page.results().getLast().forEach(this::judge);
          if (isCalm && page.next() == null && page.results().getFirst().isEmpty()) {
            world.reach(CoveragePoint.SALES_DONE);
            deleteAll(clients);
          } else {
            TRIGGERS.forEach(this::putRight);
            cancelPausedRuns();
            clients.later("the sales", POLL_MILLIS, this::check);
          }
        });
  }

  private void putRight(String name) {
    clients.<Json>ask(
        (lane, then) -> lane.triggers().define(name, specOf(name, false), then),
        _ ->
            clients.<Json>ask(
                (lane, then) -> lane.triggers().setPaused(name, false, then), _ -> {}));
  }

  private void cancelPausedRuns() {
    var paused = Browse.newBuilder().setPaused(true).setType("sellOnce").setLimit(SALES).build();
    clients.<Page>ask(
        (lane, then) -> lane.inspector().list(paused, then),
        outcome -> {
          if (outcome instanceof Outcome.Done<Page>(var page)) {
            for (var run : page.workflows()) {
              world.reach(CoveragePoint.PAUSED_ATTEMPT);
              cancel(clients, run);
            }
          }
        });
  }

  private void judge(Row closed) {
    var sale = Json.parse(closed.getTuple());
    int number = ((Json.Decimal) requireNonNull(sale.at(List.of("number")))).value().intValue();
    boolean saysPaid = sale.at(List.of("paid")) == Json.Literal.TRUE;
    if (closed.getCount() > 1 || saysPaid != till.isPaid(number)) {
      world.fail(
          Check.ONE_DEED,
          "the till does not bear out %d of %s"
              .formatted(closed.getCount(), closed.getTuple().toStringUtf8()));
    }
  }

  private static void deleteAll(Clients clients) {
    for (var name : TRIGGERS) {
      clients.<Json>expectSuccess(
          name, (lane, then) -> lane.triggers().delete(name, then), _ -> cancelAll(clients, name));
    }
  }

  /** A restored cluster has runs that wait for a person. */
  private static void cancelAll(Clients clients, String trigger) {
    var all =
        Browse.newBuilder()
            .setType(trigger.equals("seller") ? "sellOnce" : "payWage")
            .setState(Browse.State.RUNNING)
            .setLimit(SALES)
            .build();
    clients.<Page>expectSuccess(
        "the runs of " + trigger,
        (lane, then) -> lane.inspector().list(all, then),
        page -> {
          page.workflows().forEach(run -> cancel(clients, run));
          if (!page.workflows().isEmpty()) {
            clients.later("the runs of " + trigger, POLL_MILLIS, () -> cancelAll(clients, trigger));
          }
        });
  }

  private static void cancel(Clients clients, Status run) {
    clients.<Status>ask(
        (lane, then) -> lane.clientService().cancel(run.getWorkflow(), then), _ -> {});
  }

  /**
   * @param narrowed whether it leaves out most tuples, or half of the times
   */
  private static Json specOf(String name, boolean narrowed) {
    var spec =
        name.equals("seller")
            ? """
              {"kind": "consumer", "type": "sellOnce", "channel": "sales", "limit": 8, "attempts": %d%s}"""
                .formatted(ATTEMPTS, narrowed ? ", \"key\": \"k0\"" : "")
            : """
              {"kind": "schedule", "type": "payWage", "cron": "*/%d * * * * *", "timeField": "at"}"""
                .formatted(narrowed ? 2 : 1);
    return Json.parse(ByteString.copyFromUtf8(spec));
  }
}
