package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Claim;
import dev.fermata.core.workflow.Scripts.Actor;
import dev.fermata.core.workflow.Scripts.Part;
import dev.fermata.core.workflow.Scripts.Saw;
import dev.fermata.core.workflow.Scripts.Script;
import dev.fermata.core.workflow.Scripts.Step;
import dev.fermata.core.workflow.Scripts.Trace;
import dev.fermata.core.workflow.Scripts.Verb;
import dev.fermata.core.workflow.SharedTypes.Item;
import dev.fermata.core.workflow.binding.Decoder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Claims must be true of the state that was seen, and in <em>every</em> state in which they are
 * true, the program could have had the same answers. That is checked by brute force: random scripts
 * over three tuples, against all states with up to four copies of each.
 */
class ClaimsTest {
  private static final Program PROGRAM = ExecutionHarness.load(Scripts.class);
  private static final int SCRIPTS = 4_000;
  private static final int TUPLES = 3;
  private static final int COUNTS = 5;

  private static final List<int[]> STATES =
      IntStream.range(0, COUNTS * COUNTS * COUNTS)
          .mapToObj(i -> new int[] {i % COUNTS, i / COUNTS % COUNTS, i / COUNTS / COUNTS})
          .toList();
  private static final List<FakeSpace> SPACES = STATES.stream().map(ClaimsTest::spaceOf).toList();

  @Test
  void wherePastClaimsHoldTheAnswersAndDeltasAreRight() {
    int entangled = 0;
    int otherStates = 0;
    for (int seed = 0; seed < SCRIPTS; seed++) {
      var random = new Random(seed);
      var script = new Script(some(random, 5, () -> step(random)));
      var space = spaceOf(random.ints(TUPLES, 0, 3).toArray());
      space.steers = random.nextBoolean();
      var program = seed % 4 == 0 ? PROGRAM.resumingAtEveryWait() : PROGRAM;
      var stage = new ExecutionHarness(program, "play", script, space);
      var pause = stage.settle();
      var claims = stage.execution.claims();

      assertThat(claims).as("seed %d", seed).allMatch(space::holds);
      if (pause instanceof Pause.Returned returned) {
        otherStates += checkEveryState(seed, script, returned, claims) - 1;
      } else {
        assertThat(stage.result()).as("seed %d", seed).startsWith("entangled");
        entangled++;
      }
    }
    assertThat(entangled).isBetween(1, SCRIPTS / 4);
    assertThat(otherStates).isGreaterThan(10 * SCRIPTS);
  }

  private static int checkEveryState(
      int seed, Script script, Pause.Returned returned, List<Claim> claims) {
    var trace = Decoder.TUPLE.decode(returned.ending().getResult(), Trace.class);
    int checked = 0;
    for (int i = 0; i < STATES.size(); i++) {
      if (claims.stream().allMatch(SPACES.get(i)::holds)) {
        int[] expected = STATES.get(i).clone();
        for (var delta : returned.deltas()) {
          expected[Decoder.TUPLE.decode(delta.getTuple(), Item.class).n()] +=
              (int) delta.getChange();
        }
        int[] withAll = STATES.get(i).clone();
        int[] withKept = STATES.get(i).clone();
        boolean right = true;
        for (int s = 0; s < script.steps().size(); s++) {
          var step = script.steps().get(s);
          right &= couldSee(step, trace.steps().get(s), withAll);
          right &=
              step.actor() == Actor.DROPPED_CHILD || couldSee(step, trace.steps().get(s), withKept);
        }
        assertThat(right && Arrays.equals(withKept, expected))
            .as("seed %d in %s: %s saw %s", seed, STATES.get(i), script, trace)
            .isTrue();
        checked++;
      }
    }
    return checked;
  }

  /** Whether a step could see that in this state, which it then changes. */
  private static boolean couldSee(Step step, Saw saw, int[] state) {
    var first = step.alternatives().getFirst().getFirst();
    return switch (step.verb()) {
      case PUT -> (state[first.low()] += first.copies()) > 0;
      case COUNT -> count(first, state) == saw.number();
      case TAKE_ALL -> remove(first, saw.found().getFirst(), state) && count(first, state) == 0;
      case MATCH -> couldMatch(step.alternatives(), saw, state);
    };
  }

  private static boolean couldMatch(List<List<Part>> alternatives, Saw saw, int[] state) {
    var passedOver = saw.number() < 0 ? alternatives : alternatives.subList(0, saw.number());
    boolean right = passedOver.stream().noneMatch(parts -> canServe(parts, 0, 0, state));
    int[] unused = state.clone();
    for (int i = 0; i < saw.found().size(); i++) {
      var part = alternatives.get(saw.number()).get(i);
      var found = saw.found().get(i);
      right &= found.size() == part.copies() && remove(part, found, unused);
      right &= !part.taking() || remove(part, found, state);
    }
    return right;
  }

  /** Tries every way to give the parts their copies, one copy at a time. */
  private static boolean canServe(List<Part> parts, int index, int given, int[] state) {
    if (index == parts.size()) {
      return true;
    }
    var part = parts.get(index);
    if (given == part.copies()) {
      return canServe(parts, index + 1, 0, state);
    }
    for (int tuple = part.low(); tuple <= part.high(); tuple++) {
      int[] rest = state.clone();
      if (--rest[tuple] >= 0 && canServe(parts, index, given + 1, rest)) {
        return true;
      }
    }
    return false;
  }

  private static boolean remove(Part part, List<Integer> tuples, int[] state) {
    return tuples.stream().allMatch(n -> n >= part.low() && n <= part.high() && --state[n] >= 0);
  }

  private static int count(Part part, int[] state) {
    return Arrays.stream(state, part.low(), part.high() + 1).sum();
  }

  private static Step step(Random random) {
    var verb = random.nextBoolean() ? Verb.MATCH : Verb.values()[random.nextInt(4)];
    var actor = Actor.values()[random.nextInt(3)];
    return new Step(actor, verb, some(random, 2, () -> some(random, 3, () -> part(random))));
  }

  private static Part part(Random random) {
    int low = random.nextInt(TUPLES);
    return new Part(low, random.nextInt(low, TUPLES), 1 + random.nextInt(2), random.nextInt(3) > 0);
  }

  private static <T> List<T> some(Random random, int most, Supplier<T> one) {
    return Stream.generate(one).limit(1 + random.nextInt(most)).toList();
  }

  private static FakeSpace spaceOf(int[] counts) {
    return new FakeSpace().with("a", 0, counts[0]).with("a", 1, counts[1]).with("a", 2, counts[2]);
  }
}
