package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.cluster.ClusterOverview;
import dev.fermata.core.home.task.HomePolicy;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.shard.Shard;
import dev.fermata.core.space.ChangeScan;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.MemoryStore;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The README's known issues that show on one node, in virtual time. */
class KnownBugsTest {
  @Test
  void aStringThatTheJdkHandsOutTwiceIsOneObjectAfterARestore() {
    var cluster = TestCluster.resumingAtEveryWait(Comparisons.class);
    var run = cluster.start("sameName", new Comparisons.None());

    assertThat(run.result(Boolean.class)).as("== on a string").isTrue();
  }

  @Test
  void aFailedCastsMessageKeepsTheNameOfALambdaThatItQuotes() {
    var run = TestCluster.of(Comparisons.class).start("keepsQuotedName", new Comparisons.None());

    assertThat(run.result(Boolean.class)).as("a quoted name is kept").isTrue();
  }

  @Test
  void theRetentionInBytesHoldsDuringAPeak() {
    long limit = 2 << 20;
    var policy = new HomePolicy(Duration.ofDays(1), Duration.ofDays(7), limit, 0, false);
    var cluster = withChores(new Shard.Settings(policy));
    var input = ByteString.copyFromUtf8("{\"size\":33000}");
    for (int i = 0; i < 3_000; i++) {
      cluster.lane().clientService().start("w" + i, "print", input, "", _ -> {});
      cluster.scheduler().runFor(1);
    }
    ClusterOverview overview = cluster.await(cluster.lane().admin()::cluster);
    assertThat(overview.shards().getFirst().census().getJournalBytes())
        .as("bytes of journals that are kept")
        .isLessThan(5 * limit);
  }

  @Test
  void aReadAtAnOldPositionStaysWithinItsSlice() {
    var store = new CountingStore();
    var space = new Space(store);
    var retain = SpaceCommand.newBuilder().setRetainChanges(Shard.Settings.DEFAULT_CHANGES);
    var _ = space.apply(retain.build(), 0);
    for (int number = 1; number <= 600; number++) {
      commit(space, number, 2_000L * number);
    }
    var read = ReadChanges.newBuilder().setChannel("notes").setPosition(position(601));
    var scan = new ChangeScan(space.recent, read.setLimit(10).setMaxBytes(1 << 20).build());

    store.scanned = 0;
    var _ = scan.advance(new Slice(10, 1 << 20));
    assertThat(store.scanned).as("records that one slice of 10 read").isLessThanOrEqualTo(20);
  }

  private static SoloCluster withChores(Shard.Settings settings) {
    var cluster = new SoloCluster(1, 1, settings, _ -> (_, _) -> {});
    var jar = Program.pack(List.of(Chores.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, Map.of(), then));
    return cluster;
  }

  private static void commit(Space space, int number, long time) {
    var delta =
        Delta.newBuilder()
            .setChannel(ChannelId.newBuilder().setName("notes"))
            .setTuple(ByteString.copyFromUtf8("{}"))
            .setChange(1);
    var attempt = AttemptId.newBuilder().setCounter(number).build();
    var prepare =
        Prepare.newBuilder().setAttempt(attempt).setPart(Part.newBuilder().addDeltas(delta));
    var decision = Decision.newBuilder().setAttempt(attempt).setPosition(position(number));
    var settle = Settle.newBuilder().addDecisions(decision);
    var _ = space.apply(SpaceCommand.newBuilder().setPrepare(prepare).build(), time);
    var _ = space.apply(SpaceCommand.newBuilder().setSettle(settle).build(), time);
  }

  private static Position position(int number) {
    return Position.newBuilder().setCounter(2L * number).build();
  }

  private static final class CountingStore implements Store {
    private final MemoryStore store = new MemoryStore();
    int scanned;

    @Override
    public byte[] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      store.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      store.delete(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
      store.scan(
          from,
          to,
          (key, value) -> {
            scanned++;
            return visitor.visit(key, value);
          });
    }
  }
}
