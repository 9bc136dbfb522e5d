package dev.fermata.testkit.reservations;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reservations among crowds, transactions, splits and triggers. */
class ReservedShardsTest {
  private static final ByteString JAR = Program.pack(List.of(Cloakroom.class));

  private final SoloCluster cluster = new SoloCluster(1, 2, _ -> (_, _) -> {});
  private int ids;

  @BeforeEach
  void deploy() {
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(JAR, Map.of(), then));
  }

  @ParameterizedTest(name = "all pegs alike: {0}")
  @ValueSource(booleans = {true, false})
  void ofACrowdAsManyWinAsThereArePegs(boolean alike) {
    IntStream.range(0, 200).forEach(peg -> put("r", alike ? 0 : peg));
    var crowd = new ArrayList<String>();
    for (int i = 0; i < 500; i++) {
      crowd.add("c" + i);
      cluster.lane().clientService().start("c" + i, "visit", visit("r", 1), "", _ -> {});
    }
    pass(Duration.ofMinutes(2));

    assertThat(crowd.stream().map(this::outcome).collect(groupingBy(it -> it, counting())))
        .isEqualTo(Map.of("committed", 200L, "CONTESTED", 300L));
    assertThat(reservations()).isZero();
  }

  @Test
  void ticketsMoveWithTheirKeysAndKeepTheirTime() {
    var rooms = IntStream.range(0, 40).mapToObj(n -> "r" + n).toList();
    rooms.forEach(room -> put(room, 1));
    var holders = rooms.stream().map(room -> hold(room, 120)).toList();
    pass(Duration.ofMinutes(30));
    while (cluster.<Integer>done(then -> cluster.lane().admin().reshard(7, then)) < 7) {
      pass(Duration.ofMillis(100));
    }
    pass(Duration.ofMinutes(25));

    assertThat(rooms).flatMap(this::holdersOf).isEqualTo(holders);
    assertThat(rooms).map(this::take).containsOnly("reserved");
    assertThat(reservations()).isEqualTo(40);
    pass(Duration.ofMinutes(6));
    assertThat(reservations()).isZero();
    assertThat(rooms).map(this::take).containsOnly("committed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kind': 'consumer', 'type': 'clear', 'channel': 'pegs', 'attempts': 1, 'limit': 1}",
        "{'kind': 'expiry', 'channel': 'pegs', 'field': 'number', 'unit': 'milliseconds'}"
      })
  void aTriggerPassesOverAReservedTupleAndGetsItLater(String trigger) {
    List.of("a", "b", "c", "d").forEach(room -> put(room, 1));
    var holders = List.of(hold("a", 120), hold("b", 120), hold("d", 120));
    pass(Duration.ofSeconds(1));
    define(trigger);
    pass(Duration.ofMinutes(5));

    assertThat(take("c")).isEqualTo("no-match");
    assertThat(take("a")).isEqualTo("reserved");
    assertThat(holdersOf("a")).containsExactly(holders.getFirst());
    pass(Duration.ofMinutes(60));
    assertThat(take("a")).isEqualTo("no-match");
    assertThat(transact("{'take': [{'channel': 'pegs.dead', 'key': 'a'}]}")).isEqualTo("no-match");
  }

  @Test
  void theFreeCopiesOfAReservedTupleExpire() {
    IntStream.range(0, 100).forEach(_ -> put("a", 1));
    var holder = hold("a", 120);
    pass(Duration.ofSeconds(1));
    define("{'kind': 'expiry', 'channel': 'pegs', 'field': 'number', 'unit': 'milliseconds'}");
    pass(Duration.ofSeconds(5));

    assertThat(take("a")).isEqualTo("reserved");
    assertThat(holdersOf("a")).containsExactly(holder);
  }

  @Test
  void aCrowdOfWaitingTakesGetsTheCopiesThatOneCommitPuts() {
    put("a", 1);
    hold("a", 120);
    pass(Duration.ofSeconds(1));
    var crowd = IntStream.range(0, 40).mapToObj(i -> "c" + i).toList();
    crowd.forEach(
        id -> cluster.lane().clientService().start(id, "hang", visit("a", 0), "", _ -> {}));
    pass(Duration.ofSeconds(5));
    transact("{'put': [{'channel': 'pegs', 'key': 'a', 'tuple': {'number': 2}, 'count': 40}]}");
    pass(Duration.ofSeconds(5));

    assertThat(crowd).map(this::outcome).containsOnly("committed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 10_200})
  void refusedTuplesWaitForAMinuteAndHoldUpNoOther(int orders) {
    put("rare", 1);
    put("common", 1);
    hold("rare", 120);
    var order = "{'channel': 'visits', 'key': 'k', 'tuple': {'room': '%s', 'minutes': %d}}";
    for (int first = 0; first < orders; first += 200) {
      var puts = IntStream.range(first, first + 200).mapToObj(i -> order.formatted("rare", i));
      transact("{'put': " + puts.toList() + "}");
    }
    transact("{'put': [" + order.formatted("common", 999_999) + "]}");
    define("{'kind': 'consumer', 'type': 'hang', 'channel': 'visits', 'limit': 64}");
    pass(Duration.ofSeconds(30));

    assertThat(take("common")).isEqualTo("no-match");
    Json shown = cluster.done(then -> cluster.lane().triggers().list(then));
    assertThat(shown.canonical().toStringUtf8()).contains("\"refused\":" + orders + ",");
  }

  private void define(String trigger) {
    cluster.<Json>done(
        then -> cluster.lane().triggers().define("t", Json.parse(json(trigger)), then));
  }

  private String hold(String room, int minutes) {
    var id = "w" + ids++;
    cluster.<Status>done(
        then -> cluster.lane().clientService().start(id, "visit", visit(room, minutes), "", then));
    return id;
  }

  private List<String> holdersOf(String room) {
    var list =
        ListTickets.newBuilder().setChannel(Limits.channel("pegs", room)).setLimit(9).build();
    TicketPage page = cluster.done(then -> cluster.lane().inspector().reservations(list, then));
    return page.getTicketsList().stream().map(it -> it.getId().getWorkflow()).toList();
  }

  private long reservations() {
    ClusterOverview overview = cluster.await(cluster.lane().admin()::cluster);
    return overview.shards().stream().mapToLong(it -> it.census().getReservations()).sum();
  }

  private void put(String room, int peg) {
    var body = "{'put': [{'channel': 'pegs', 'key': '%s', 'tuple': {'number': %d}}]}";
    assertThat(transact(body.formatted(room, peg))).isEqualTo("committed");
  }

  private String take(String room) {
    return transact("{'take': [{'channel': 'pegs', 'key': '%s'}]}".formatted(room));
  }

  private String transact(String body) {
    var id = "t" + ids++;
    cluster.<Status>done(then -> cluster.lane().clientService().transact(id, json(body), then));
    return outcome(id);
  }

  private String outcome(String id) {
    Status status = cluster.done(then -> cluster.lane().clientService().status(id, 0, then));
    return status.getEnding().getCommitted() ? "committed" : status.getEnding().getReason();
  }

  private void pass(Duration time) {
    cluster.scheduler().runFor(time.toMillis());
  }

  private static ByteString visit(String room, int minutes) {
    return json("{'room': '%s', 'minutes': %d}".formatted(room, minutes));
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
