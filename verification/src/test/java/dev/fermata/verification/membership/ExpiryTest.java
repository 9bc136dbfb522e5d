package dev.fermata.verification.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.lane.Lane;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An expiry on three nodes. */
class ExpiryTest {
  private static final String EXPIRY = "{'kind': 'expiry', 'channel': 'offers', 'field': 'until'}";

  private static final int KEYS = 12_000;

  private final Fleet fleet = new Fleet(1, 3);
  private int transactions;

  @BeforeEach
  void found() {
    assertThat(fleet.found("n1", 3, 3)).isInstanceOf(Outcome.Done.class);
    fleet.awaitRest();
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2", "n3"})
  void oneFastClockExpiresNothingEarly(String fast) {
    put(List.of(offer("k", now() + 30_000)));
    define();
    fleet.node(fast).loops().forEach(loop -> loop.jumpWallClock(3_600_000));
    fleet.scheduler.runFor(25_000);
    assertThat(offers("k")).hasSize(1);

    fleet.scheduler.runFor(10_000);
    assertThat(offers("k")).isEmpty();
  }

  @Test
  void theLastKeysAreReachedThoughAPassOutlastsASnapshot() {
    long never = now() + 1_000_000_000;
    for (int first = 0; first < KEYS; first += 3_000) {
      put(IntStream.range(first, first + 3_000).mapToObj(i -> offer("k" + i, never)).toList());
    }
    var lastKeys = IntStream.range(0, 3).mapToObj(this::lastKeyOf).toList();
    put(lastKeys.stream().map(key -> offer(key, now() - 1)).toList());
    // Each shard searches a slice of its keys at a time, and here takes 2 s for each but the first.
    var firstAskedAt = new HashMap<Read, Long>();
    fleet.dropped =
        (_, packet) -> {
          var read = packet.getRequest().getSpace().getRead();
          long now = fleet.scheduler.millis();
          return !read.getAfter().isEmpty()
              && now < firstAskedAt.computeIfAbsent(read, _ -> now) + 2_000;
        };
    define();
    fleet.scheduler.runFor(400_000);

    assertThat(lastKeys).allSatisfy(key -> assertThat(offers(key)).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"reshard", "n1", "n2", "n3"})
  void aPassSurvivesAReshardingOrTheLossOfANode(String trouble) {
    long never = now() + 1_000_000_000;
    put(
        IntStream.range(0, 4_000)
            .mapToObj(i -> offer("k" + i / 2, i % 2 == 0 ? never : now() - 1))
            .toList());
    define();
    while (allOffers().size() == 4_000) {
      fleet.scheduler.runFor(1);
    }
    assertThat(allOffers()).hasSizeGreaterThan(2_500);
    if (trouble.equals("reshard")) {
      fleet.<Outcome<Integer>>await(then -> fleet.admin("n1").reshard(8, then));
    } else {
      fleet.kill(trouble);
      fleet.scheduler.runFor(2_000);
      fleet.start(trouble);
    }
    fleet.scheduler.runFor(20_000);

    assertThat(allOffers())
        .hasSize(2_000)
        .allMatch(row -> row.getTuple().equals(json("{'until':%d}".formatted(never))));
  }

  private List<Row> allOffers() {
    var queries = List.of(Patterns.everyKeyOf("offers"));
    Snapshots.Reading page = done(then -> lane().clientService().read(queries, 9_000, null, then));
    assertThat(page.next()).isNull();
    return page.results().getFirst();
  }

  private String lastKeyOf(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "z" + i)
        .filter(key -> lane().router().shardOf(key) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static String offer(String key, long until) {
    return "{'channel': 'offers', 'key': '%s', 'tuple': {'until': %d}}".formatted(key, until);
  }

  private void define() {
    this.<Json>done(then -> lane().triggers().define("t", Json.parse(json(EXPIRY)), then));
  }

  private void put(List<String> offers) {
    var body = json(offers.stream().collect(joining(",", "{'put': [", "]}")));
    var id = "tx" + transactions++;
    Status status = done(then -> lane().clientService().transact(id, body, then));
    assertThat(status.getEnding().getCommitted()).isTrue();
  }

  private List<Row> offers(String key) {
    var queries =
        List.of(Query.newBuilder().setPattern(Patterns.any(Limits.channel("offers", key))).build());
    Snapshots.Reading page = done(then -> lane().clientService().read(queries, 10, null, then));
    return page.results().getFirst();
  }

  private long now() {
    return fleet.node("n1").loops().getFirst().wallMillis();
  }

  private Lane lane() {
    return fleet.node("n1").lane(0);
  }

  private <T> T done(Consumer<Consumer<Outcome<T>>> request) {
    var outcome = fleet.await(request);
    assertThat(outcome).isInstanceOf(Outcome.Done.class);
    return ((Outcome.Done<T>) outcome).value();
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
