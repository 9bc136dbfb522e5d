package dev.fermata.core.space.leader;

import static dev.fermata.core.tuple.SerialOrder.isBefore;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.ChangePage;
import dev.fermata.core.schema.ChangeRetention;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Decision;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Prepare;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.ReadChanges;
import dev.fermata.core.schema.Settle;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.space.ChangeScan;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feed and old snapshots, over many blocks of segments and commits that come late. */
class ArchiveTest {
  private static final int COMMITS = 1_500;
  private static final long DAY_MILLIS = 86_400_000;
  private static final Position END = position(COMMITS + 1);

  private final CountingStore store = new CountingStore();
  private final NavigableMap<Position, AppliedCommit> committed =
      new TreeMap<>(SerialOrder::compare);
  private Space space = new Space(store);
  private long time;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void pagesHaveEveryChangeInOrderUntilItIsDropped(long seed) {
    var random = new Random(seed);
    retain(seed % 3 == 1 ? 150_000 : DAY_MILLIS, seed % 3 == 2 ? 30_000 : 0);
    fill(random);
    var horizon = space.recent.archive.horizon();
    assertThat(horizon.getCounter() > 0).isEqualTo(seed % 3 != 0);
    assertThat(page("busy", Position.getDefaultInstance(), 1).hasHorizon())
        .isEqualTo(seed % 3 != 0);

    for (var name : List.of("busy", "rare", "none")) {
      var seen = new ArrayList<AppliedCommit>();
      for (var after = horizon; isBefore(after, SerialOrder.previous(END)); ) {
        var page = page(name, after, 1 + random.nextInt(40));
        seen.addAll(page.getCommitsList());
        assertThat(isBefore(after, SerialOrder.previous(page.getUntil()))).isTrue();
        after = SerialOrder.previous(page.getUntil());
      }
      assertThat(seen)
          .isEqualTo(
              committed.tailMap(horizon, false).values().stream()
                  .filter(commit -> nameOf(commit).equals(name))
                  .toList());
    }
  }

  @Test
  void anOldSnapshotUndoesTheArchivedChanges() {
    var random = new Random(7);
    retain(DAY_MILLIS, 0);
    fill(random);
    for (int i = 0; i < 20; i++) {
      var at = SerialOrder.previous(position(1 + random.nextInt(COMMITS)));
      var name = i % 2 == 0 ? "busy" : "rare";
      var expected =
          committed.headMap(at).values().stream()
              .filter(commit -> nameOf(commit).equals(name))
              .collect(
                  Collectors.groupingBy(it -> it.getDeltas(0).getTuple(), Collectors.counting()));
      var read = readOf(name, at).setUsesArchive(true);
      assertThat(
              snapshot(read).getRowsList().stream()
                  .collect(Collectors.toMap(row -> row.getTuple(), row -> row.getCount())))
          .isEqualTo(expected);
      assertThat(snapshot(read.setCountOnly(true)).getTotal())
          .isEqualTo(expected.values().stream().mapToLong(count -> count).sum());
    }
    assertThat(snapshot(readOf("busy", position(1))).getExpired()).isTrue();
  }

  @Test
  void changesFromBeforeTheFormatAreNotOffered() {
    commit(1, "busy");
    retain(DAY_MILLIS, 0);
    commit(2, "busy");
    time += 2 * ShardTimings.KEEP_DELTAS_MILLIS;
    commit(3, "busy");

    assertThat(page("busy", Position.getDefaultInstance(), 10).getHorizon()).isEqualTo(position(1));
    assertThat(page("busy", position(1), 10).getCommitsList())
        .extracting(AppliedCommit::getWorkflow)
        .containsExactly("w2", "w3");
  }

  @Test
  void whatIsDroppedLeavesNothingInTheStore() {
    retain(DAY_MILLIS, 0);
    fill(new Random(8));
    retain(1, 0);
    time += DAY_MILLIS;
    IntStream.range(0, COMMITS).forEach(_ -> retain(1, 0));
    space.save();
    assertThat(store.size()).isLessThan(20);
  }

  @Test
  void aBurstOfCommitsIsCutIntoSegmentsOfOneMebibyte() {
    var name = "n".repeat(4_000);
    IntStream.rangeClosed(1, 1_000).forEach(number -> commit(number, name));
    space.save();
    assertThat(store.largestValueBytes()).isBetween(1 << 20, (1 << 20) + 2 * name.length());
  }

  /** Most commits come a little out of order, and a few very late. The replica often restarts. */
  private void fill(Random random) {
    var order = new ArrayList<>(IntStream.rangeClosed(1, COMMITS).boxed().toList());
    for (int i = 0; i < COMMITS - 3; i++) {
      int delay = random.nextInt(100) == 0 ? random.nextInt(COMMITS - i) : random.nextInt(3);
      Collections.rotate(order.subList(i, i + delay + 1), -1);
    }
    for (int number : order) {
      time += random.nextInt(400);
      commit(number, random.nextInt(300) == 0 ? "rare" : "busy");
      if (random.nextInt(200) == 0) {
        space.save();
        space = new Space(store);
      } else if (random.nextInt(200) == 0) {
        var _ = page("busy", space.recent.archive.horizon(), 1); // Loads the blocks' summaries.
      }
    }
  }

  private void commit(int number, String name) {
    var delta =
        Delta.newBuilder()
            .setChannel(ChannelId.newBuilder().setName(name))
            .setTuple(ByteString.copyFromUtf8("{\"n\":" + number % 4 + "}"))
            .setChange(1);
    var attempt = AttemptId.newBuilder().setCounter(committed.size() + 1).build();
    var prepare =
        Prepare.newBuilder()
            .setAttempt(attempt)
            .setContender(Contender.newBuilder().setWorkflow("w" + number))
            .setPart(Part.newBuilder().addDeltas(delta));
    var decision = Decision.newBuilder().setAttempt(attempt).setPosition(position(number));
    apply(SpaceCommand.newBuilder().setPrepare(prepare));
    apply(SpaceCommand.newBuilder().setSettle(Settle.newBuilder().addDecisions(decision)));
    var commit = AppliedCommit.newBuilder().setPosition(position(number)).addDeltas(delta);
    committed.put(position(number), commit.setWorkflow("w" + number).build());
  }

  private void retain(long millis, long maxBytes) {
    var retention = ChangeRetention.newBuilder().setMillis(millis).setMaxBytes(maxBytes);
    apply(SpaceCommand.newBuilder().setRetainChanges(retention));
  }

  private void apply(SpaceCommand.Builder command) {
    var _ = space.apply(command.build(), time);
  }

  private ChangePage page(String name, Position after, int limit) {
    var read = ReadChanges.newBuilder().setChannel(name).setAfter(after).setPosition(END);
    var scan = new ChangeScan(space.recent, read.setLimit(limit).setMaxBytes(1 << 20).build());
    ChangePage page = null;
    while (page == null) {
      page = scan.advance(new Slice(1, 1));
    }
    return page;
  }

  private Page snapshot(Read.Builder read) {
    var pageBuilder = new PageBuilder(space, read.build(), Budgets.DEFAULT, Map.of());
    Page page = null;
    while (page == null) {
      page = pageBuilder.advance();
    }
    return page;
  }

  private static Read.Builder readOf(String name, Position at) {
    var pattern = Patterns.any(ChannelId.newBuilder().setName(name).build());
    return Read.newBuilder()
        .setPosition(at)
        .setLimit(10)
        .setQuery(Query.newBuilder().setPattern(pattern));
  }

  private static String nameOf(AppliedCommit commit) {
    return commit.getDeltas(0).getChannel().getName();
  }

  private static Position position(int number) {
    return Position.newBuilder().setTerm(1).setCounter(16L * number).build();
  }
}
