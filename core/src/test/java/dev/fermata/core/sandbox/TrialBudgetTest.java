package dev.fermata.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrialBudgetTest {
  private static final long STEP_MICROS = 30_000;

  private final TrialBudget budget = new TrialBudget();
  private long now;

  private boolean tries(long micros) {
    if (!budget.allowsTrial(now)) {
      return false;
    }
    budget.charge(now, now + micros);
    now += micros;
    return true;
  }

  @Test
  void aFloodOfCostlyStepsGetsAQuarterOfTheLane() {
    long spent = 0;
    while (now < 60_000_000) {
      if (tries(STEP_MICROS)) {
        spent += STEP_MICROS;
      } else {
        now += 100;
      }
    }

    assertThat((double) spent / now).isBetween(0.24, 0.26);
  }

  @Test
  void aLongRestSavesUpOnlyOneShortBurst() {
    assertThat(tries(STEP_MICROS)).isTrue();
    now += 3_600_000_000L;

    assertThat(tries(STEP_MICROS)).isTrue();
    assertThat(tries(STEP_MICROS)).isTrue();
    assertThat(tries(STEP_MICROS)).isFalse();
  }

  @Test
  void quickStepsAreAllTried() {
    for (int start = 0; start < 100_000; start++) {
      assertThat(tries(20)).isTrue();
      now += 80;
    }
  }
}
