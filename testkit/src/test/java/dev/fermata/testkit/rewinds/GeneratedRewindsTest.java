package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Generated.ASK;
import static dev.fermata.testkit.rewinds.Generated.GATE;
import static dev.fermata.testkit.rewinds.Generated.ITEMS;
import static dev.fermata.testkit.rewinds.Generated.RACER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.rewinds.Generated.Ask;
import dev.fermata.testkit.rewinds.Generated.Item;
import dev.fermata.testkit.rewinds.Generated.Kind;
import dev.fermata.testkit.rewinds.Generated.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rewinds generated programs again and again. No service may see a once request more often than a
 * single run has made it. Run more seeds with {@code -Dseeds=1000}.
 */
class GeneratedRewindsTest {
  private static final int ITEM_COUNT = 4;
  private static final int RUNS = 4;

  private int ids;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOnceRequestIsRepeated(long seed) {
    var random = new Random(seed * 0x9e3779b97f4a7c15L);
    var cluster =
        random.nextBoolean()
            ? TestCluster.of(Generated.class)
            : TestCluster.resumingAtEveryWait(Generated.class);
    var oracle = cluster.stub(ASK, Ask.class).answer(ask -> ask);
    var racer = cluster.stub(RACER, Ask.class);
    var gate = cluster.stub(GATE, Ask.class);
    if (random.nextBoolean()) {
      racer.answer(ask -> ask);
    }
    var root = step(Kind.SEQUENCE, random, 3);
    var items = new TreeSet<Integer>();
    var asked = new HashSet<Set<Integer>>();
    change(cluster, items, asked, random);
    var run = cluster.start("generated", root);
    int mostCommonCalls = 0;
    for (int runs = 1; runs <= RUNS; runs++) {
      for (int i = random.nextInt(3); i > 0; i--) {
        cluster.skip(Duration.ofMillis(500 + random.nextInt(3_000)));
        cluster.failOver();
      }
      var held = gate.next();
      assertThat(held.request().subject()).isEqualTo(items.toString());
      mostCommonCalls = Math.max(mostCommonCalls, commonCalls(root, items));
      if (runs < RUNS) {
        change(cluster, items, asked, random);
      }
      held.answer(held.request());
    }

    assertThat(run.result(String.class)).isEqualTo(items.toString());
    var subjects = oracle.requests().stream().map(Ask::subject).toList();
    assertThat(subjects.stream().filter(it -> !it.equals("common"))).doesNotHaveDuplicates();
    assertThat(subjects.stream().filter("common"::equals)).hasSize(mostCommonCalls);
    assertThat(racer.requests()).doesNotHaveDuplicates();
  }

  /** Puts and takes items, until there is a set that the workflow has not seen. */
  private static void change(
      TestCluster cluster, Set<Integer> items, Set<Set<Integer>> seen, Random random) {
    do {
      int number = random.nextInt(ITEM_COUNT);
      if (items.add(number)) {
        cluster.put(ITEMS.at("all"), new Item(number));
      } else {
        items.remove(number);
        cluster.take(ITEMS.at("all"), new Item(number), 1);
      }
    } while (random.nextBoolean() || !seen.add(Set.copyOf(items)));
  }

  private Step step(Kind kind, Random random, int depth) {
    var steps = new ArrayList<Step>();
    boolean nests = Set.of(Kind.SEQUENCE, Kind.IF, Kind.FORK_EACH, Kind.FORKS).contains(kind);
    for (int i = nests && depth > 0 ? 2 + random.nextInt(3) : 0; i > 0; i--) {
      steps.add(step(Kind.values()[random.nextInt(Kind.values().length)], random, depth - 1));
    }
    return new Step(++ids, kind, random.nextInt(ITEM_COUNT), steps);
  }

  private static int commonCalls(Step step, Set<Integer> items) {
    int below = step.steps().stream().mapToInt(each -> commonCalls(each, items)).sum();
    return switch (step.kind()) {
      case COMMON_CALL -> 1;
      case IF -> items.contains(step.item()) ? below : 0;
      case FORK_EACH -> items.size() * below;
      default -> below;
    };
  }
}
