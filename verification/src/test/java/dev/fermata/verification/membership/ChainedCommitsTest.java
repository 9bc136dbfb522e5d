package dev.fermata.verification.membership;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A crowd draws numbers from one counter. All times are virtual. */
class ChainedCommitsTest {
  private static final int SHARDS = 4;
  private static final long GATE_OPENS_AFTER_MILLIS = 2_000;

  private final Map<String, Status> ended = new HashMap<>();
  private final List<Snapshots.Reading> readings = new ArrayList<>();
  private Fleet fleet;
  private Clients clients;
  private long gateOpensAt;
  private int chainedPrepares;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 3));
  }

  /** With a turn for each, three replicated writes in a row took 6 ms of this time. */
  @Test
  void aCrowdTakesLessThanOneSyncForEachCommit() {
    int crowd = 1_000;
    gather(1, crowd);

    fleet.scheduler.runUntil(() -> ended.size() == crowd, 60_000);

    assertThat(fleet.scheduler.millis() - gateOpensAt).isLessThan(crowd);
    assertThat(ended.values()).allMatch(it -> it.getEnding().getCommitted() && it.getRewinds() < 2);
    assertOneSerialOrder(crowd);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void chainsStaySerialThroughCancelsLossesAndKills(long seed) {
    int crowd = 300;
    gather(seed, crowd);
    fleet.loss = seed % 3 == 0 ? 0.01 : 0;
    for (int i = 0; i < crowd / 5; i++) {
      var id = "w" + fleet.random.nextInt(crowd);
      fleet.scheduler.after(
          fleet.random.nextLong(400),
          () -> clients.<Status>ask((service, then) -> service.cancel(id, then), _ -> {}));
    }
    var victim = "n" + fleet.random.nextInt(1, 4);
    long killAfterMillis = fleet.random.nextLong(20, 300);
    fleet.scheduler.after(killAfterMillis, () -> fleet.kill(victim));
    fleet.scheduler.after(killAfterMillis + 1_000, () -> fleet.start(victim));
    keepReading(crowd);

    fleet.scheduler.runUntil(() -> ended.size() == crowd, 120_000);

    assertThat(ended.values())
        .allMatch(it -> it.getEnding().getCommitted() || isCancelled(it))
        .hasSize(crowd);
    assertThat(chainedPrepares).isPositive();
    assertOneSerialOrder(crowd);
  }

  private static boolean isCancelled(Status status) {
    return status.getEnding().getReason().equals("cancelled");
  }

  /** Returns as the gate opens, when all have taken the first number. */
  private void gather(long seed, int crowd) {
    fleet = Fleet.founded(seed, 3, SHARDS, 3);
    clients = new Clients(fleet);
    fleet.observer =
        packet -> chainedPrepares += packet.getRequest().getSpace().getPrepare().hasAfter() ? 1 : 0;
    var jar = Program.pack(List.of(Numbers.class));
    Outcome<Admin.Deployed> deployed =
        fleet.await(then -> fleet.admin("n1").deploy(jar, Map.of("gate", "http://gate"), then));
    assertThat(deployed).isInstanceOf(Outcome.Done.class);
    var first =
        "{\"put\":[{\"channel\":\"counter\",\"key\":\"k\",\"tuple\":%s}]}".formatted(number(0, ""));
    clients.<Status>await((service, then) -> service.transact("first", copyFromUtf8(first), then));
    gateOpensAt = fleet.scheduler.millis() + GATE_OPENS_AFTER_MILLIS;
    var passed = new CallTransport.Responded(200, copyFromUtf8("{}"));
    fleet.services =
        loop ->
            (_, then) ->
                loop.after(
                    Math.max(0, gateOpensAt - fleet.scheduler.millis()), () -> then.accept(passed));
    for (int i = 0; i < crowd; i++) {
      clients.run("w" + i, "draw", "{}", status -> ended.put(status.getWorkflow(), status));
    }
    fleet.scheduler.runFor(GATE_OPENS_AFTER_MILLIS);
  }

  private void keepReading(int crowd) {
    if (ended.size() < crowd) {
      clients.ask(ChainedCommitsTest::read, readings::add);
      fleet.scheduler.after(fleet.random.nextLong(1, 30), () -> keepReading(crowd));
    }
  }

  private static void read(ClientService service, Consumer<Outcome<Snapshots.Reading>> then) {
    var counter = Patterns.any(ChannelId.newBuilder().setName("counter").setKey("k").build());
    var queries =
        List.of(Query.newBuilder().setPattern(counter).build(), Patterns.everyKeyOf("drawn"));
    service.read(queries, Snapshots.MAX_ROWS, null, then);
  }

  private void assertOneSerialOrder(int crowd) {
    var commits =
        ended.values().stream()
            .filter(it -> it.getEnding().getCommitted())
            .sorted(Comparator.comparing(it -> it.getEnding().getPosition(), SerialOrder::compare))
            .toList();
    assertThat(commits).hasSizeGreaterThan(crowd / 2);
    var numbers = new ArrayList<>(List.of(number(0, "")));
    for (var commit : commits) {
      assertThat(commit.getEnding().getResult().toStringUtf8()).isEqualTo(numbers.getLast());
      numbers.add(number(numbers.size(), commit.getWorkflow()));
    }
    readings.add(clients.await(ChainedCommitsTest::read));
    for (var reading : readings) {
      int before =
          (int)
              commits.stream()
                  .filter(
                      it -> SerialOrder.isBefore(it.getEnding().getPosition(), reading.position()))
                  .count();
      assertThat(tuples(reading.results().getFirst())).containsExactly(numbers.get(before));
      if (reading.next() == null) {
        assertThat(tuples(reading.results().getLast()))
            .containsExactlyInAnyOrderElementsOf(numbers.subList(0, before));
      }
    }
  }

  private static List<String> tuples(List<Row> rows) {
    assertThat(rows).allMatch(row -> row.getCount() == 1);
    return rows.stream().map(row -> row.getTuple().toStringUtf8()).toList();
  }

  private static String number(int value, String by) {
    return "{\"by\":\"%s\",\"value\":%d}".formatted(by, value);
  }
}
