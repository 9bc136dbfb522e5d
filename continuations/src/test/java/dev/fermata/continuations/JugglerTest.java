package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Step;
import org.junit.jupiter.api.Test;
import toy.programs.Juggler;

/**
 * Compares plain Java, a calm run and a run that moves at every wait, on seeded random uses of
 * collections. {@code -Djuggler.seeds=N} runs more seeds.
 */
class JugglerTest {
  private static final Suspendable PROGRAM = Run.load(Juggler.class);
  private static final long SEEDS = Long.getLong("juggler.seeds", 1_500);

  private long saved;
  private long skipped;

  @Test
  void whatJavaDefinesGivesPlainJavasResultAndIsAlwaysSaved() {
    for (long seed = 0; seed < SEEDS; seed++) {
      var plain = new Step.Returned(Juggler.run(Run.ofPlainJava(), seed, false));

      assertThat(Run.straight(PROGRAM, "run", seed, false)).as("seed %d", seed).isEqualTo(plain);
      assertThat(moving(seed, false)).as("seed %d, moving", seed).isEqualTo(plain);
      assertThat(skipped).as("checkpoints that seed %d has skipped", seed).isZero();
    }
  }

  @Test
  void whatJavaLeavesOpenGivesOneResultWhereverItResumes() {
    for (long seed = 0; seed < SEEDS; seed++) {
      var calm = Run.straight(PROGRAM, "run", seed, true);

      assertThat(calm).as("seed %d", seed).isInstanceOf(Step.Returned.class);
      assertThat(moving(seed, true)).as("seed %d", seed).isEqualTo(calm);
    }
    assertThat(saved).isGreaterThan(2 * skipped);
  }

  private Step moving(long seed, boolean wild) {
    var run = Run.start(PROGRAM, "run", seed, wild);
    while (run.isSuspended()) {
      try {
        run = Run.restore(PROGRAM, run.save());
        saved++;
      } catch (UnsavableException | DamagedCheckpointException _) {
        skipped++;
      }
      run.resume();
    }
    return run.finish();
  }
}
