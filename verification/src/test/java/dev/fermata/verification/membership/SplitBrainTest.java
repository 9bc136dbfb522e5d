package dev.fermata.verification.membership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.port.CallTransport.Post;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A promotion beside an old cluster that lives on, under faults and with clients who have not
 * moved. The acks and the deeds of both are judged together.
 */
class SplitBrainTest {
  private static final List<String> TYPES = List.of("errand", "hold", "regret", "consumed");

  private final Region.Outside outside = new Region.Outside();
  private Region old;
  private int requests;
  private int acks;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onlyOneClusterActsAndNoDeedIsMadeTwice(int seed) {
    old = Region.archived(seed, outside, _ -> {});
    var consumer = Json.parse(json("{'kind': 'consumer', 'channel': 'orders', 'type': 'deliver'}"));
    old.<Json>done(then -> old.fleet.node("n1").lane(0).triggers().define("c", consumer, then));
    tradeFor(old.fleet.random.nextInt(5_000, 15_000));
    old.store.setConditions(
        List.of(20, 20, 40_000, 300).get(seed % 4), List.of(1.0, 0.0, 0.0, 0.95).get(seed % 4));
    tradeFor(old.fleet.random.nextInt(3_000));
    assertThat(acks).isPositive();

    var heir = Region.standby(~seed, outside).promoted();
    tradeFor(Promotion.WAIT.toMillis());
    var atTheEnd = List.of(acks, outside.posts.size());
    tradeFor(10_000);
    old.store.setConditions(20, 0);
    tradeFor(10_000);
    assertThat(List.of(acks, outside.posts.size())).as("its acks and calls").isEqualTo(atTheEnd);

    for (int request = 0; request < requests; request++) {
      int number = request;
      heir.<Status>done(then -> send(heir, number, then));
    }
    heir.fleet.scheduler.runFor(30_000);
    IntStream.range(0, requests).forEach(this::judge);
  }

  private void tradeFor(long millis) {
    var fleet = old.fleet;
    for (long until = fleet.scheduler.millis() + millis; fleet.scheduler.millis() < until; ) {
      send(old, requests++, old.toClient(it -> acks += it instanceof Outcome.Done ? 1 : 0));
      var node = "n" + fleet.random.nextInt(1, 4);
      switch (fleet.random.nextInt(40)) {
        case 0 -> {
          fleet.kill(node);
          fleet.start(node);
        }
        case 1 -> fleet.cutOff.add(fleet.cutOff.stream().findAny().orElse(node));
        case 2 -> fleet.extraDelayMillis.put(node, 120L);
        case 3 -> old.admin().setReadOnly(false, _ -> {});
        case 4, 5, 6, 7 -> {
          fleet.cutOff.clear();
          fleet.extraDelayMillis.clear();
        }
        default -> {}
      }
      fleet.scheduler.runFor(
          Math.min(until - fleet.scheduler.millis(), fleet.random.nextInt(1, 500)));
    }
  }

  private static void send(Region region, int number, Consumer<Outcome<Status>> then) {
    if (typeOf(number).equals("consumed")) {
      var put =
          "{'put': [{'channel': 'orders', 'key': 'k%d', 'tuple': {'id': 'w%<d', 'time': 0}}]}";
      region.clients().transact("w" + number, json(put.formatted(number)), then);
    } else {
      region.submit("w" + number, typeOf(number), number % 3, then);
    }
  }

  private void judge(int number) {
    var posts =
        outside.posts.stream()
            .filter(it -> it.body().toStringUtf8().contains("\"w" + number + '"'))
            .toList();
    var keys =
        posts.stream().collect(groupingBy(Post::operation, mapping(Post::idempotencyKey, toSet())));
    var name = typeOf(number) + " " + number;

    assertThat(posts.stream().filter(Post::once)).as(name).hasSizeLessThan(2);
    assertThat(keys.values()).as(name).allMatch(it -> it.size() == 1);
    keys.remove("once"); // It may be lost with the old cluster.
    assertThat(keys).as(name).hasSize(typeOf(number).equals("consumed") ? 1 : 2);
  }

  private static String typeOf(int number) {
    return TYPES.get(number % TYPES.size());
  }

  private static ByteString json(String text) {
    return ByteString.copyFromUtf8(text.replace('\'', '"'));
  }
}
