package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.SerialOrder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts for which one shard is late, while the others go on. */
class LateShardTest {
  private final Region.Outside outside = new Region.Outside();
  private final Region old = Region.archived(1, outside, _ -> {});

  @Test
  void aCutIsDatedAfterAllThatItHas() {
    old.fleet.dropped =
        (_, packet) ->
            packet.getRequest().getArchive().hasOpen() && packet.getGroup() == Groups.ofShard(1);
    old.fleet.scheduler.runFor(1_000);
    long before = outside.clock.getAsLong();
    old.<Status>done(then -> old.clients().transact("t", put("done", "later"), then));
    old.fleet.dropped = (_, _) -> false;
    old.awaitCuts();

    var cut = old.archive.lastThat(old.archive.latest(), it -> it.getWallMillis() <= before);
    assertThat(
            SerialOrder.isBefore(
                Archive.positionOf(cut), old.status("t").getEnding().getPosition()))
        .isTrue();
  }

  /**
   * The homes of the run and of the commit that lists it go by their ids, so each seed tries
   * others.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aCutHasNoRunWithoutTheCommitThatListedIt(int seed) {
    var spec =
        Json.parse(
            ByteString.copyFromUtf8(
                "{\"kind\": \"consumer\", \"channel\": \"orders\", \"type\": \"errand\"}"));
    old.<Json>done(then -> old.fleet.node("n1").lane(0).triggers().define("c" + seed, spec, then));
    old.fleet.scheduler.runFor(5_000);
    long wanted = delaySealOfShardOne();
    // The late shard would keep the start of a transaction, which would then commit anew.
    var id = idAtShardZero();
    old.<Status>done(then -> old.clients().transact(id, put("orders", "k"), then));
    old.fleet.scheduler.runFor(1_500);
    assertThat(runsOf(old)).isOne();

    var promoted = promotedFrom(wanted);
    promoted.fleet.scheduler.runFor(5_000);
    assertThat(promoted.rows("orders")).isEmpty();
    assertThat(runsOf(promoted)).isZero();
  }

  /** A report ends at its snapshot, which is below a cut that has it as running. */
  @Test
  void aCutHasNoChildOfAReportWithoutItsEnding() {
    var id = idAtShardZero();
    old.<Status>done(then -> old.submit(id, "report", 60, then));
    old.fleet.scheduler.runFor(59_000);
    long wanted = delaySealOfShardOne();
    old.fleet.scheduler.runFor(1_500);
    assertThat(runsOf(old)).isEqualTo(16);

    var promoted = promotedFrom(wanted);
    assertThat(runsOf(promoted)).isOne();
    assertThat(promoted.status(id).hasEnding()).isFalse();
  }

  /** Returns the number of the cut that waits for it. */
  private long delaySealOfShardOne() {
    old.fleet.dropped =
        (_, packet) ->
            packet.getRequest().getArchive().hasSeal() && packet.getGroup() == Groups.ofShard(1);
    old.fleet.scheduler.runFor(600);
    return old.archive.latest().getNumber() + 1;
  }

  private String idAtShardZero() {
    var router = old.fleet.node("n1").lane(0).router();
    return Stream.iterate("t", it -> it + "t")
        .filter(it -> router.homeOf(it) == 0)
        .findFirst()
        .orElseThrow();
  }

  private Region promotedFrom(long cut) {
    old.fleet.dropped = (_, _) -> false;
    old.awaitCuts();

    var promoted = Region.standby(2, outside);

    promoted.fleet.<Boolean>await(
        then ->
            promoted.loader.restore(
                old.archive.cut(cut), Promotion.CLOSING, () -> then.accept(true)));
    return promoted;
  }

  private static long runsOf(Region region) {
    var router = region.fleet.node("n1").lane(0).router();
    var census = Request.newBuilder().setCensus(Census.getDefaultInstance()).build();
    return IntStream.range(0, 2)
        .mapToObj(
            shard ->
                region.fleet.<Response>await(
                    then -> router.ask(Groups.ofShard(shard), census, then)))
        .mapToLong(response -> response.getCensus().getRunning())
        .sum();
  }

  private static ByteString put(String channel, String key) {
    var put = "{'put':[{'channel':'%s','key':'%s','tuple':{'seconds':600}}]}";
    return ByteString.copyFromUtf8(put.formatted(channel, key).replace('\'', '"'));
  }
}
