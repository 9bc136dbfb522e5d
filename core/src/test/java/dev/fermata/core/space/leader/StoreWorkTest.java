package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.Budgets;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.Slice;
import dev.fermata.core.tuple.Limits;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the cost of the space's operations, in operations on the store. */
class StoreWorkTest {
  private final CountingStore store = new CountingStore();
  private final Space space = new Space(store);
  private final MatchFinder finder =
      new MatchFinder(space, new DeadlineQueue(new VirtualLoop(0)), Budgets.DEFAULT);
  private long commits;

  @Test
  void aPurchaseCostsOneReadAndTwoWritesForEachNewTuple() {
    commit(
        0,
        List.of(Messages.delta("stock/i", "{}", 10_000), Messages.delta("escrow/b", "{}", 10_000)));
    IntStream.range(0, 100).forEach(this::purchase);
    space.save();
    long gets = store.gets;
    long writes = store.writes;

    IntStream.range(100, 1_100).forEach(this::purchase);
    space.save();

    assertThat(store.gets - gets).isEqualTo(2_000);
    assertThat(store.writes - writes).isBetween(4_000L, 4_010L);
    assertThat(store.steps).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "~{'odd':1}"})
  void aTakeCostsTheSameHoweverManyJobsHaveComeAndGone(String pattern) {
    commit(
        0,
        IntStream.range(0, 20_000)
            .mapToObj(i -> Messages.delta("jobs", "{'odd':%d,'n':%d}".formatted(i % 2, i), 1))
            .toList());
    index(Messages.pattern("jobs", pattern));
    take(pattern, 9_000);
    long before = store.work();

    take(pattern, 100);

    assertThat(store.work() - before).isLessThanOrEqualTo(100 * 8);
  }

  @Test
  void choosingBetweenTwoIndexesStaysWithinASmallSlice() {
    commit(
        0,
        IntStream.range(0, 500)
            .mapToObj(i -> Messages.delta("jobs", "{'a':1,'b':1,'n':" + i + "}", 1))
            .toList());
    index(Messages.pattern("jobs", "~{'a':1}"));
    index(Messages.pattern("jobs", "~{'b':1}"));
    space.save();
    long before = store.work();

    var both = Messages.pattern("jobs", "~{'a':1,'b':1}");
    var next = space.channels.oldestFirst(both, 0, new Slice(2, 1 << 10), _ -> true);

    assertThat(next).isPresent();
    assertThat(store.work() - before).isLessThan(20);
  }

  @Test
  void aFieldIsIndexedOnceAndTheIndexOutlivesARestart() {
    commit(
        0,
        IntStream.range(0, 5_000)
            .mapToObj(i -> Messages.delta("orders", "{'kind':1,'n':" + i + "}", 1))
            .toList());
    index(Messages.pattern("orders", "~{'kind':1,'n':7}"));
    space.save();
    var restarted = new Space(store);
    long before = store.work();

    assertThat(restarted.channels.count(Messages.pattern("orders", "~{'kind':1,'n':4321}")))
        .isOne();

    assertThat(store.work() - before).isLessThan(50);
  }

  @Test
  void aChannelCannotHoldSoManyCopiesThatItsSumWouldWrap() {
    commit(
        0,
        IntStream.range(0, 512)
            .mapToObj(i -> Messages.delta("big", "{'n':" + i + "}", Limits.MAX_COPIES))
            .toList());
    var oneMore = Part.newBuilder().addDeltas(Messages.delta("big", "{}", 1)).build();

    assertThat(space.apply(Messages.prepare(Messages.attempt(1, 1), oneMore), 0))
        .isEqualTo(Verdict.OVERFLOW);
  }

  @Test
  void whatHasComeAndGoneLeavesNothingBehind() {
    commit(
        0,
        IntStream.range(0, 500)
            .mapToObj(i -> Messages.delta("jobs", "{'odd':1,'n':" + i + "}", 1))
            .toList());
    space.save();
    index(Messages.pattern("jobs", "~{'odd':1}"));
    take("~{'odd':1}", 500);
    space.save();
    commit(ShardTimings.KEEP_DELTAS_MILLIS + 1, List.of());
    space.save();

    assertThat(store.size()).as("the last age, the settled attempts and the horizon").isEqualTo(3);
  }

  @Test
  void anIndexMissesNothingThatChangesWhileItIsBuilt() {
    var odd = Messages.pattern("jobs", "~{'odd':1}");
    IntFunction<String> job = i -> "{'odd':%d,'n':%d}".formatted(i % 2, i);
    commit(
        0,
        IntStream.range(0, 2_000).mapToObj(i -> Messages.delta("jobs", job.apply(i), 1)).toList());

    for (int i = 1; extendIndex(odd); i += 2) {
      commit(
          0,
          List.of(
              Messages.delta("jobs", job.apply(i), -1),
              Messages.delta("jobs", job.apply(2_000 - i), -1),
              Messages.delta("jobs", job.apply(2_000 + i), 1),
              Messages.delta("jobs", job.apply(3_000 + i), 1)));
      space.save();
      assertThat(new Space(store).channels.count(odd)).isEqualTo(1_000);
    }
  }

  /** Builds what the pattern needs, and sees that no step takes long. */
  private void index(Pattern pattern) {
    for (long before = store.work(); extendIndex(pattern); before = store.work()) {
      assertThat(store.work() - before).isLessThan(1_000);
    }
  }

  private boolean extendIndex(Pattern pattern) {
    var step = space.channels.lackingIndex(pattern, false);
    if (step != null) {
      space.apply(SpaceCommand.newBuilder().setExtendIndex(step).build(), 0);
    }
    return step != null;
  }

  private void purchase(int order) {
    commit(
        0,
        List.of(
            Messages.delta("stock/i", "{}", -1),
            Messages.delta("escrow/b", "{}", -5),
            Messages.delta("turns/i", "{'order':" + order + "}", 1),
            Messages.delta(
                "orders/b", "{'order':%d,'terms':'%s'}".formatted(order, "x".repeat(500)), 1)));
  }

  private void take(String pattern, int jobs) {
    for (int i = 0; i < jobs; i++) {
      var find = Find.newBuilder().setPattern(Messages.pattern("jobs", pattern)).setCopies(1);
      var job = finder.find(find.build()).getRows(0).getTuple();
      commit(0, List.of(Messages.delta("jobs", job.toStringUtf8(), -1)));
    }
  }

  private void commit(long time, List<Delta> deltas) {
    var attempt = Messages.attempt(0, ++commits);
    var part = Part.newBuilder().addAllDeltas(deltas).build();
    assertThat(space.apply(Messages.prepare(attempt, part), time)).isEqualTo(Verdict.GRANTED);
    space.apply(Messages.settle(attempt, Messages.position(commits)), time);
    space.apply(Messages.lowWater(attempt), time);
  }
}
