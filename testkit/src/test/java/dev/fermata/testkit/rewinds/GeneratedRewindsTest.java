package dev.fermata.testkit.rewinds;

import static dev.fermata.testkit.rewinds.Generated.ASK;
import static dev.fermata.testkit.rewinds.Generated.GATE;
import static dev.fermata.testkit.rewinds.Generated.ITEMS;
import static dev.fermata.testkit.rewinds.Generated.RACER;
import static dev.fermata.testkit.rewinds.Outcomes.assertConflict;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.testkit.Run;
import dev.fermata.testkit.Stub;
import dev.fermata.testkit.TestCluster;
import dev.fermata.testkit.Workers;
import dev.fermata.testkit.rewinds.Generated.Ask;
import dev.fermata.testkit.rewinds.Generated.Item;
import dev.fermata.testkit.rewinds.Generated.Kind;
import dev.fermata.testkit.rewinds.Generated.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rewinds generated programs again and again. Run more seeds with {@code -Dseeds=1000}. */
@ParameterizedClass
@EnumSource(Workers.class)
class GeneratedRewindsTest {
  private static final int ITEM_COUNT = 4;
  private static final int RUNS = 4;
  private static final List<Kind> STEADY_KINDS =
      List.of(Kind.SEQUENCE, Kind.MOVE, Kind.FORKS, Kind.RACE, Kind.SLEEP, Kind.COMMON_CALL);

  @Parameter private Workers workers = Workers.PLAIN;

  private int ids;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  /** It commits only if its last run makes every deed that has ever left. */
  @ParameterizedTest
  @MethodSource("seeds")
  void allDeedsThatLeaveBelongToOneRun(long seed) {
    var trial = new Trial(seed);
    var run = trial.start("deeds");
    for (int runs = 1; runs <= RUNS; runs++) {
      boolean isAtGate = trial.runsToGate(run, runs);
      assertThat(trial.subjects().stream().filter(it -> !it.equals("common")))
          .doesNotHaveDuplicates();
      assertThat(trial.racer.requests()).doesNotHaveDuplicates();
      if (!isAtGate) {
        assertThat(trial.mayDiffer()).as("whether a conflict has a reason").isTrue();
        assertConflict(run, "oracle/");
        return;
      }
      trial.openGate(runs < RUNS);
    }
    var expected = trial.subjectsFor(trial.items);
    if (trial.subjects().size() == expected.size()) {
      run.committed();
      assertThat(trial.subjects()).containsExactlyInAnyOrderElementsOf(expected);
    } else {
      assertConflict(run, "oracle/");
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void deedsThatAreAlwaysTheSameNeverConflict(long seed) {
    var trial = new Trial(seed, STEADY_KINDS);
    var run = trial.start("deeds");
    for (int runs = 1; runs <= RUNS; runs++) {
      assertThat(trial.runsToGate(run, runs)).as(run.status().getPaused().getDetail()).isTrue();
      trial.openGate(runs < RUNS);
    }

    assertThat(run.result(String.class)).isEqualTo(trial.items.toString());
    assertThat(trial.subjects())
        .containsExactlyInAnyOrderElementsOf(trial.subjectsFor(trial.items));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void questionsNeverConflictAndAnEqualOneGetsItsAnswer(long seed) {
    var trial = new Trial(seed);
    var run = trial.start(Generated.QUESTIONS);
    long mostCommonCalls = 0;
    for (int runs = 1; runs <= RUNS; runs++) {
      assertThat(trial.runsToGate(run, runs)).isTrue();
      var made = trial.subjectsFor(trial.items);
      assertThat(trial.subjects()).containsAll(made);
      mostCommonCalls = Math.max(mostCommonCalls, Collections.frequency(made, "common"));
      trial.openGate(runs < RUNS);
    }

    assertThat(run.result(String.class)).isEqualTo(trial.items.toString());
    assertThat(trial.oracle.requests().stream().filter(it -> !it.subject().equals("common")))
        .doesNotHaveDuplicates();
    assertThat(Collections.frequency(trial.subjects(), "common")).isEqualTo(mostCommonCalls);
  }

  private final class Trial {
    final Random random;
    final TestCluster cluster;
    final Stub<Ask, Ask> oracle;
    final Stub<Ask, Ask> racer;
    final Stub<Ask, Ask> gate;
    final Step root;
    final Set<Integer> items = new TreeSet<>();
    final Set<Set<Integer>> seen = new HashSet<>();

    Trial(long seed) {
      this(seed, List.of(Kind.values()));
    }

    Trial(long seed, List<Kind> kinds) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      cluster = workers.cluster(!random.nextBoolean(), Generated.class);
      oracle = cluster.stub(ASK, Ask.class).answer(ask -> ask);
      racer = cluster.stub(RACER, Ask.class);
      gate = cluster.stub(GATE, Ask.class);
      if (random.nextBoolean()) {
        racer.answer(ask -> ask);
      }
      root = step(Kind.SEQUENCE, kinds, random, 3);
      change(cluster, items, seen, random);
    }

    Run start(String id) {
      return cluster.start(id, "generated", Encoder.encode(root).toStringUtf8());
    }

    /** False if the workflow is paused before this many runs have got to the gate. */
    boolean runsToGate(Run run, int runs) {
      for (int i = random.nextInt(3); i > 0; i--) {
        cluster.skip(Duration.ofMillis(500 + random.nextInt(3_000)));
        cluster.failOver();
      }
      while (gate.requests().size() < runs && run.isRunning() && !run.status().hasPaused()) {
        cluster.skip(Duration.ofSeconds(1));
      }
      return gate.requests().size() == runs;
    }

    void openGate(boolean afterAChange) {
      var held = gate.next();
      assertThat(held.request().subject()).isEqualTo(items.toString());
      if (afterAChange) {
        change(cluster, items, seen, random);
      }
      held.answer(held.request());
    }

    /** Whether a rewind has changed which deeds there are, or may have changed a time in one. */
    boolean mayDiffer() {
      return seen.stream().map(this::subjectsFor).distinct().count() > 1
          || (seen.size() > 1 && oracle.requests().stream().anyMatch(it -> !it.detail().isEmpty()));
    }

    List<String> subjectsFor(Set<Integer> present) {
      var all = new ArrayList<String>();
      addSubjects(root, present, "", all);
      return all.stream().sorted().toList();
    }

    List<String> subjects() {
      return oracle.requests().stream().map(Ask::subject).toList();
    }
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

  private Step step(Kind kind, List<Kind> kinds, Random random, int depth) {
    var steps = new ArrayList<Step>();
    boolean nests = Set.of(Kind.SEQUENCE, Kind.IF, Kind.FORK_EACH, Kind.FORKS).contains(kind);
    for (int i = nests && depth > 0 ? 2 + random.nextInt(3) : 0; i > 0; i--) {
      steps.add(step(kinds.get(random.nextInt(kinds.size())), kinds, random, depth - 1));
    }
    return new Step(++ids, kind, random.nextInt(ITEM_COUNT), steps);
  }

  /** What one run for these items asks the oracle about. */
  private static void addSubjects(Step step, Set<Integer> items, String within, List<String> all) {
    var name = within + "/" + step.id();
    Consumer<String> below = it -> step.steps().forEach(each -> addSubjects(each, items, it, all));
    switch (step.kind()) {
      case SEQUENCE, FORKS -> below.accept(name);
      case IF -> {
        if (items.contains(step.item())) {
          below.accept(name);
        }
      }
      case FORK_EACH -> items.forEach(item -> below.accept(name + "#" + item));
      case FORK_LOOP ->
          Stream.concat(items.stream(), Stream.of(-1, -2)).forEach(it -> all.add(name + "#" + it));
      case MOVE, RACE, CALL -> all.add(name);
      case COMMON_CALL -> all.add("common");
      case SLEEP -> {}
    }
  }
}
