package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Many workflows contend for a few tuples. The tests assert on work and virtual time, never on the
 * machine's speed.
 */
class HotTuplesTest {
  private static final int CROWD = 5_000;

  /** Keys that lie on three different shards of four. */
  private static final List<String> KEYS = keysApart();

  private final SpaceHarness rig = new SpaceHarness(1, 4);
  private final ContendingWorkflows contendingWorkflows = new ContendingWorkflows(rig);
  private final Random random = new Random(1);

  @Test
  void eachIncrementOfACounterRewindsAboutOnce() {
    incrementAll(CROWD, List.of(counter(0)));

    assertThat(contendingWorkflows.rewinds).isLessThan(CROWD * 11 / 10);
    assertThat(contendingWorkflows.attempts).isLessThan(CROWD * 22 / 10);
  }

  @Test
  void aFailoverLosesTheConflictQueueAndCostsLittle() {
    rig.loop.after(3_000, () -> rig.failOver(rig.router.shardOf(KEYS.getFirst())));
    incrementAll(1_000, List.of(counter(0)));

    assertThat(contendingWorkflows.rewinds).isLessThan(1_100);
  }

  @Test
  void countersOnSeveralShardsDoNotLivelock() {
    incrementAll(1_000, List.of(counter(0), counter(1), counter(2)));

    assertThat(contendingWorkflows.rewinds).isLessThanOrEqualTo(3 * 1_000);
  }

  @Test
  void aSlowWorkflowOnTwoCountersIsNotStarvedByEndlessOnesOnEach() {
    var counters = List.of(counter(0), counter(1));
    counters.forEach(it -> rig.commitNow(List.of(Messages.delta(it, "{'n':0}", 1))));
    for (int i = 0; i < 20; i++) {
      incrementForEver(counters.get(i % 2));
    }
    rig.loop.runFor(500);
    ContendingWorkflows.Program slow =
        (workflow, then) ->
            increment(counters).run(workflow, part -> rig.loop.after(50, () -> then.accept(part)));

    rig.await(then -> contendingWorkflows.start(null, slow, () -> then.accept(true)));

    assertThat(contendingWorkflows.maxConflicts).isLessThan(10);
  }

  @Test
  void enoughStockMeansNoConflict() {
    rig.commitNow(List.of(Messages.delta(stock(0), "{}", CROWD)));
    IntStream.range(0, CROWD).forEach(_ -> buy(Map.of(stock(0), 1)));
    contendingWorkflows.finish();

    assertThat(contendingWorkflows.committed)
        .isEqualTo(CROWD)
        .isEqualTo(contendingWorkflows.attempts);
  }

  @Test
  void scarceStockIsSoldToTheLastUnitThoughPennilessBuyersHoldSomeOnTheWay() {
    rig.commitNow(List.of(Messages.delta(stock(0), "{}", 3_000)));
    for (int i = 0; i < CROWD; i++) {
      int quantity = 1 + random.nextInt(3);
      buy(i % 3 == 0 ? Map.of(stock(0), quantity, stock(1), 1) : Map.of(stock(0), quantity));
    }

    assertThat(contendingWorkflows.finish()).isLessThan(500);
    assertThat(count(stock(0), "{}")).isZero();
    assertThat(contendingWorkflows.attempts).isLessThan(2L * CROWD);
  }

  @Test
  void buyersOfScarceItemsInAnyCombinationAllFinish() {
    IntStream.range(0, 3)
        .forEach(i -> rig.commitNow(List.of(Messages.delta(stock(i), "{}", 2_000))));
    for (int i = 0; i < CROWD; i++) {
      int first = random.nextInt(3);
      buy(Map.of(stock(first), 1, stock((first + 1) % 3), 1));
    }

    assertThat(contendingWorkflows.finish()).isLessThan(500);
    assertThat(IntStream.range(0, 3).filter(i -> count(stock(i), "{}") > 0).count()).isLessThan(2);
    assertThat(contendingWorkflows.attempts).isLessThan(2L * CROWD);
  }

  @Test
  void takersOfAQueueSeldomCollide() {
    int jobs = 10_000;
    rig.commitNow(
        IntStream.range(0, jobs)
            .mapToObj(i -> Messages.delta("jobs", "{'n':" + i + "}", 1))
            .toList());
    IntStream.range(0, 200).forEach(_ -> work());
    contendingWorkflows.finish();

    assertThat(contendingWorkflows.committed).isEqualTo(jobs);
    assertThat(contendingWorkflows.rewinds).isLessThan(jobs / 20);
  }

  private void work() {
    boolean[] found = {false};
    ContendingWorkflows.Program program =
        (workflow, then) ->
            contendingWorkflows.find(
                Messages.pattern("jobs", "*"),
                workflow,
                rows -> {
                  found[0] = !rows.isEmpty();
                  var part =
                      found[0]
                          ? take("jobs", rows.getFirst().getTuple().toStringUtf8(), 1).build()
                          : null;
                  rig.loop.after(random.nextInt(50), () -> then.accept(part));
                });
    contendingWorkflows.start(
        null,
        program,
        () -> {
          if (found[0]) {
            work();
          }
        });
  }

  /** It aborts once a snapshot has shown a claim to be false. */
  private void buy(Map<String, Integer> lines) {
    var part = Part.newBuilder();
    new TreeMap<>(lines)
        .forEach((item, quantity) -> part.mergeFrom(take(item, "{}", quantity).build()));
    rig.loop.runFor(random.nextInt(100) == 0 ? 1 : 0);
    contendingWorkflows.start(part.build(), (_, then) -> then.accept(null), () -> {});
  }

  private void incrementAll(int workflows, List<String> counters) {
    counters.forEach(it -> rig.commitNow(List.of(Messages.delta(it, "{'n':0}", 1))));
    for (int i = 0; i < workflows; i++) {
      var order = new ArrayList<>(counters);
      Collections.shuffle(order, random);
      contendingWorkflows.start(null, increment(order), () -> {});
    }
    contendingWorkflows.finish();
    counters.forEach(it -> assertThat(count(it, "{'n':" + workflows + "}")).isOne());
  }

  private void incrementForEver(String counter) {
    contendingWorkflows.start(null, increment(List.of(counter)), () -> incrementForEver(counter));
  }

  private ContendingWorkflows.Program increment(List<String> counters) {
    return (workflow, then) -> {
      var part = Part.newBuilder();
      for (var counter : counters) {
        contendingWorkflows.find(
            Messages.pattern(counter, "*"),
            workflow,
            rows -> {
              var tuple = rows.getFirst().getTuple().toStringUtf8();
              long next = Long.parseLong(tuple.replaceAll("\\D", "")) + 1;
              part.mergeFrom(
                  take(counter, tuple, 1)
                      .addDeltas(Messages.delta(counter, "{'n':" + next + "}", 1))
                      .build());
              if (part.getClaimsCount() == counters.size()) {
                then.accept(part.build());
              }
            });
      }
    };
  }

  private static Part.Builder take(String channel, String tuple, long copies) {
    return Part.newBuilder()
        .addClaims(Messages.atLeast(copies, Messages.pattern(channel, tuple)))
        .addDeltas(Messages.delta(channel, tuple, -copies));
  }

  private long count(String channel, String tuple) {
    var pattern = Messages.pattern(channel, tuple);
    return rig.space(rig.router.shardOf(pattern.getChannel().getKey())).channels.count(pattern);
  }

  private static String counter(int number) {
    return "counter/" + KEYS.get(number);
  }

  private static String stock(int number) {
    return "stock/" + KEYS.get(number);
  }

  private static List<String> keysApart() {
    var byShard = new TreeMap<Integer, String>();
    for (int i = 0; byShard.size() < 3; i++) {
      byShard.putIfAbsent(Groups.shardOf("k" + i, 4), "k" + i);
    }
    return List.copyOf(byShard.values());
  }
}
