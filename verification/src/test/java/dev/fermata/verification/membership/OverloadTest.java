package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.Arrival;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clusters whose tasks each take the same virtual time, under less and more than they can take. */
class OverloadTest {
  private static final long SETTLING_MILLIS = 12_000;
  private static final long END_MILLIS = 25_000;

  private static final long MICROS_PER_TASK = 500;

  /** In orders a second. It is measured, so that the tests stay as hard when orders get cheaper. */
  private static final int CAPACITY = findCapacity();

  @Test
  void belowCapacityNothingIsRefused() {
    var trade = new Trade(CAPACITY * 7 / 10, 1_000, 0).run();
    assertThat(trade.turnedAway).isZero();
  }

  @Test
  void norUnderAModestLoadOnNodesThatAreFiveTimesSlowerAtFirst() {
    var trade = new Trade(CAPACITY / 8, 1_000, 0);
    trade.slowDown(5 * MICROS_PER_TASK);
    trade.fleet.scheduler.after(SETTLING_MILLIS, () -> trade.slowDown(MICROS_PER_TASK));
    assertThat(trade.run().turnedAway).isZero();
  }

  @Test
  void atThreeTimesCapacityTheExcessIsRefusedEarly() {
    var trade = new Trade(3 * CAPACITY, 1_000, 0).run();
    assertThat(percentile(trade.refusalMillis, 50)).isBetween(1L, 1_000L);
    expectGoodput(trade, 90);
  }

  @Test
  void aRushForTwoItemsByClientsThatRepeatAtOnceStopsNothing() {
    expectGoodput(new Trade(3 * CAPACITY, 2, 3).run(), 75);
  }

  @Test
  void aFloodRefusesNoRepeatOfAnAcceptedStart() {
    var trade = new Trade(3 * CAPACITY, 2, 0);
    trade.fleet.scheduler.runFor(SETTLING_MILLIS);
    var same = new ArrayList<Outcome<Status>>();
    var changed = new ArrayList<Outcome<Status>>();
    for (int i = 0; i < 30; i++) {
      trade.repeat("o" + i, trade.inputOf(i), same::add);
      trade.repeat("o" + i, trade.inputOf(i + 1), changed::add);
    }
    trade.fleet.awaitThat("all are answered", () -> same.size() + changed.size() == 60);

    assertThat(same).allMatch(it -> it instanceof Outcome.Done);
    assertThat(changed).noneMatch(it -> it instanceof Outcome.Done);
  }

  @Test
  void norOfAnAcceptedTransaction() {
    var trade = new Trade(0, 1, 0);
    var outcomes = new ArrayList<Outcome<Status>>();
    IntStream.range(0, 30).forEach(i -> trade.transact("t" + i, false, outcomes::add));
    trade.fleet.scheduler.runFor(2_000);
    for (int i = 30; i < 40_000; i++) {
      var id = "t" + i;
      trade.fleet.scheduler.after(i / 4, () -> trade.transact(id, false, _ -> {}));
    }
    trade.fleet.scheduler.runFor(7_000);
    IntStream.range(0, 30).forEach(i -> trade.transact("t" + i, true, outcomes::add));
    trade.fleet.awaitThat("all are answered", () -> outcomes.size() == 60);

    assertThat(outcomes)
        .allMatch(it -> it instanceof Outcome.Done<Status>(var status) && status.hasEnding());
  }

  @Test
  void belowCapacityAScheduleKeepsItsTimes() {
    expectAScheduleToKeepUpBeside(50);
  }

  @Test
  void soItDoesDuringAFlood() {
    expectAScheduleToKeepUpBeside(300);
  }

  private static void expectAScheduleToKeepUpBeside(int percentOfCapacity) {
    var trade = new Trade(CAPACITY * percentOfCapacity / 100, 1_000, 0);
    var spec =
        """
        {"kind": "schedule", "type": "order", "cron": "* * * * * *", "overlap": "allow",
         "input": {"buyer": "b", "item": "i"}}""";
    var triggers = trade.fleet.node("n1").lane(0).triggers();
    Outcome<Json> defined =
        trade.fleet.await(
            then -> triggers.define("often", Json.parse(ByteString.copyFromUtf8(spec)), then));
    assertThat(defined).isInstanceOf(Outcome.Done.class);

    assertThat(trade.run().approvedAt.keySet().stream().filter(id -> id.startsWith("often@")))
        .as("runs of the schedule")
        .hasSizeGreaterThanOrEqualTo(20);
  }

  private static void expectGoodput(Trade trade, int percent) {
    assertThat(trade.commitsPerSecond()).isGreaterThan(CAPACITY * percent / 100);
    trade.fleet.scheduler.runFor(30_000);
    assertThat(trade.unfinished).as("accepted orders that have not ended").isZero();
    assertThat(trade.slowestAckMillis).as("from an approval to its ack").isLessThan(3_000);
  }

  private static int findCapacity() {
    for (int perSecond = 300; ; perSecond = perSecond * 3 / 2) {
      var trade = new Trade(perSecond, 1_000, 0).run();
      if (trade.commitsPerSecond() < perSecond * 9 / 10) {
        return (int) trade.commitsPerSecond();
      }
    }
  }

  private static long percentile(List<Long> values, int percent) {
    return values.stream()
        .sorted()
        .skip(values.size() * (long) percent / 100)
        .findFirst()
        .orElse(0L);
  }

  /** Orders at a fixed rate. The lists have what happened after the cluster had time to settle. */
  private static final class Trade {
    final Fleet fleet = Fleet.founded(1, 3, 6, 3);
    final Map<String, Long> approvedAt = new HashMap<>();
    final List<Long> refusalMillis = new ArrayList<>();
    final List<Long> acceptanceMillis = new ArrayList<>();
    final List<Long> ackMillis = new ArrayList<>();
    final int items;
    long slowestAckMillis;
    int turnedAway;
    int unfinished;

    /** A client repeats a refused start at once, up to so many times. */
    Trade(int perSecond, int items, int repeats) {
      this.items = items;
      fleet.services = loop -> (post, then) -> serve(loop, post, then);
      var jar = Program.pack(List.of(Ordering.class));
      fleet.<Outcome<Admin.Deployed>>await(
          then -> fleet.admin("n1").deploy(jar, Map.of("shop", "http://shop"), then));
      slowDown(MICROS_PER_TASK);
      for (int i = 0; i < perSecond * END_MILLIS / 1_000; i++) {
        var id = "o" + i;
        var input = inputOf(i);
        fleet.scheduler.after(1_000L * i / perSecond, () -> order(id, input, repeats));
      }
    }

    ByteString inputOf(int order) {
      return ByteString.copyFromUtf8(
          "{\"buyer\":\"b%d\",\"item\":\"i%d\"}".formatted(order, order % items));
    }

    /** Starts it as a client does whose earlier try had no answer. */
    void repeat(String id, ByteString input, Consumer<Outcome<Status>> then) {
      var arrival = new Arrival(id, "order", input, "", true, input.size(), _ -> {});
      visit(clients -> clients.admit(arrival, then, it -> it.start("order", input, "")));
    }

    void transact(String id, boolean isRepeat, Consumer<Outcome<Status>> then) {
      var put = "{\"put\":[{\"channel\":\"notes\",\"key\":\"%s\",\"tuple\":{}}]}".formatted(id);
      var body = new ClientService.TransactionBody(ByteString.copyFromUtf8(put), List.of());
      var checked = ClientService.checkTransaction(Namespace.DEFAULT, body);
      var arrival =
          new Arrival(id, Program.TRANSACTION, ByteString.EMPTY, "", isRepeat, 100, _ -> {});
      visit(clients -> clients.admit(arrival, then, it -> it.transact(checked)));
    }

    void slowDown(long microsPerTask) {
      fleet
          .machines
          .values()
          .forEach(it -> it.process.loops().forEach(loop -> loop.slowDown(microsPerTask)));
    }

    Trade run() {
      fleet.scheduler.runFor(SETTLING_MILLIS);
      List.of(refusalMillis, acceptanceMillis, ackMillis).forEach(List::clear);
      fleet.scheduler.runFor(END_MILLIS - SETTLING_MILLIS);
      return this;
    }

    long commitsPerSecond() {
      return ackMillis.size() * 1_000L / (END_MILLIS - SETTLING_MILLIS);
    }

    private void serve(Loop loop, CallTransport.Post post, Consumer<CallTransport.Result> then) {
      long millis = post.operation().equals("approve") ? 1_000 : 20;
      approvedAt.merge(post.workflow(), fleet.scheduler.millis() + millis, Math::max);
      loop.after(
          millis,
          () -> then.accept(new CallTransport.Responded(200, ByteString.copyFromUtf8("{}"))));
    }

    private void order(String id, ByteString input, int repeats) {
      long sentAt = fleet.scheduler.millis();
      Consumer<Outcome<Status>> then =
          outcome -> {
            boolean accepted = outcome instanceof Outcome.Done;
            (accepted ? acceptanceMillis : refusalMillis).add(fleet.scheduler.millis() - sentAt);
            if (accepted) {
              unfinished++;
              visit(clients -> clients.status(id, 60_000, ended -> onEnded(id, ended)));
            } else {
              turnedAway++;
              if (repeats > 0) {
                fleet.scheduler.after(1, () -> order(id, input, repeats - 1));
              }
            }
          };
      visit(clients -> clients.start(id, "order", input, "", then));
    }

    private void onEnded(String id, Outcome<Status> outcome) {
      assertThat(((Outcome.Done<Status>) outcome).value().getEnding().getCommitted()).isTrue();
      unfinished--;
      ackMillis.add(fleet.scheduler.millis() - approvedAt.get(id));
      slowestAckMillis = Math.max(slowestAckMillis, ackMillis.getLast());
    }

    private void visit(Consumer<ClientService> request) {
      var node = fleet.node("n" + fleet.random.nextInt(1, 4));
      int lane = fleet.random.nextInt(node.loops().size());
      node.loops().get(lane).soon(() -> request.accept(node.lane(lane).clientService()));
    }
  }
}
