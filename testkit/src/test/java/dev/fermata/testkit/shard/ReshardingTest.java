package dev.fermata.testkit.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.inspect.Activity;
import dev.fermata.core.inspect.Page;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.Status;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReshardingTest {
  private static final int KEYS = 200;
  private static final List<Query> ALL_MAIL =
      List.of(
          Query.newBuilder()
              .setPattern(Patterns.any(Limits.channel("mail", "any")))
              .setEveryKey(true)
              .build());

  private final List<String> replyTokens = new ArrayList<>();
  private final SoloCluster cluster =
      new SoloCluster(
          1,
          3,
          _ ->
              (post, then) -> {
                replyTokens.add(post.replyToken());
                then.accept(new CallTransport.Responded(202, ByteString.EMPTY));
              });
  private int transactions;

  @Test
  void eachNewShardTakesKeysOnlyFromItsParent() {
    for (int count = 3; count < 40; count++) {
      var before = new ShardMap(3, count);
      var after = before.withCount(count + 1);
      for (int key = 0; key < KEYS; key++) {
        int shard = after.shardOf("k" + key);
        assertThat(before.shardOf("k" + key)).isEqualTo(before.ancestorOf(shard));
      }
    }
    assertThat(new ShardMap(3, 12).shardOf("k7")).isEqualTo(Groups.shardOf("k7", 12));
  }

  @Test
  void parkedWorkflowsKeepTheirTimersWatchesAndReplyTokens() {
    var jar = Program.pack(List.of(Sleeper.class));
    cluster.<Admin.Deployed>done(
        then -> cluster.lane().admin().deploy(jar, Map.of("approver", "http://approver"), then));
    for (int n = 0; n < KEYS; n++) {
      var id = "w" + n;
      var input = note(n);
      cluster.<Status>done(
          then -> cluster.lane().clientService().start(id, "sleep", input, "", then));
    }
    cluster.scheduler().runFor(5_000);

    reshard(11);
    Page running =
        cluster.done(
            then ->
                cluster.lane().inspector().list(Browse.newBuilder().setLimit(250).build(), then));
    assertThat(running.workflows()).hasSize(KEYS).doesNotHaveDuplicates();
    assertThat(cluster.<Activity>done(cluster.lane().inspector()::activity).running())
        .isEqualTo(KEYS);

    IntStream.range(0, KEYS).forEach(n -> put("box" + n, n));
    for (var token : replyTokens) {
      Receipt receipt =
          cluster.done(then -> cluster.lane().clientService().reply(token, 200, note(1), then));
      assertThat(receipt).isEqualTo(Receipt.RECORDED);
    }
    assertThat(status("w0").hasEnding()).as("before its timer").isFalse();
    cluster.scheduler().runFor(120_000);
    for (int n = 0; n < KEYS; n++) {
      assertThat(status("w" + n).getEnding().getResult()).isEqualTo(note(n + 1));
    }
    assertThat(replyTokens).hasSize(KEYS);
    assertThat(read(1_000, null).results().getFirst()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 40})
  void aSnapshotIsPagedThroughSplitsWithEachRowOnce(int limit) {
    IntStream.range(0, KEYS).forEach(n -> put("box" + n, n));
    var rows = new ArrayList<Row>();
    var page = read(limit, null);
    for (int pages = 1; page.next() != null; page = read(limit, page.next()), pages++) {
      rows.addAll(page.results().getFirst());
      put("box" + pages, -1);
      if (pages <= 4) {
        reshard(3 + 3 * pages);
      }
    }
    rows.addAll(page.results().getFirst());

    assertThat(rows)
        .extracting(Row::getTuple)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, KEYS).mapToObj(ReshardingTest::note).toList());
  }

  @Test
  void theNumberOfShardsCannotBeLowered() {
    Outcome<Integer> outcome = cluster.await(then -> cluster.lane().admin().reshard(2, then));
    assertThat(outcome).isInstanceOf(Outcome.Refused.class);
  }

  private void reshard(int shards) {
    while (cluster.<Integer>done(then -> cluster.lane().admin().reshard(shards, then)) < shards) {
      cluster.scheduler().runFor(100);
    }
    cluster.scheduler().runFor(200);
  }

  private void put(String key, int n) {
    var body =
        "{\"put\":[{\"channel\":\"mail\",\"key\":\"%s\",\"tuple\":{\"n\":%d}}]}".formatted(key, n);
    var id = "t" + transactions++;
    cluster.<Status>done(
        then -> cluster.lane().clientService().transact(id, ByteString.copyFromUtf8(body), then));
  }

  private Snapshots.Reading read(int limit, @Nullable String after) {
    return cluster.done(then -> cluster.lane().clientService().read(ALL_MAIL, limit, after, then));
  }

  private Status status(String id) {
    return cluster.done(then -> cluster.lane().clientService().status(id, 0, then));
  }

  private static ByteString note(int n) {
    return ByteString.copyFromUtf8("{\"n\":" + n + "}");
  }
}
