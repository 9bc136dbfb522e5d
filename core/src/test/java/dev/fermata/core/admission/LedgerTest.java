package dev.fermata.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.admission.MemoryBudget.Use;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LedgerTest {
  private static final long HEAP_BYTES = 1_600L << 20;
  private static final int HOLDERS = 5_000;
  private static final int ITEM_BYTES = 1 << 10;

  private final MemoryBudget budget = new MemoryBudget(HEAP_BYTES);

  @Test
  void aFifthOfTheHeapIsLeftOfWhichTheReplicasMayTakeFourFifths() {
    long cuts = budget.ceiling(Use.OPEN_CUTS);
    long replicas = budget.ceiling(Use.LOG_BACKLOG) + budget.ceiling(Use.CACHED_TUPLES);
    assertThat(Stream.of(Use.values()).mapToLong(budget::ceiling).sum() - cuts - replicas)
        .isLessThanOrEqualTo(HEAP_BYTES / 5 * 4);
    assertThat(cuts).isLessThanOrEqualTo(HEAP_BYTES / 5 / 5);
    assertThat(replicas).isLessThanOrEqualTo(HEAP_BYTES / 5 / 5 * 3);
    assertThat(budget.share(Use.IDLE_RUNS)).isLessThanOrEqualTo(budget.ceiling(Use.ACTIVE_RUNS));
    assertThat(budget.share(Use.WAITING_STARTS)).isLessThan(budget.ceiling(Use.OPEN_REQUESTS));
  }

  /** Each holder comes when the others have taken all they may, and claims every exception. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"IDLE_RUNS", "WAITING_STARTS"})
  void greedyHoldersPassACeilingByOneItemEachAtMost(Use use) {
    for (int i = 0; i < HOLDERS; i++) {
      var account = budget.open(use);
      for (long own = 0;
          !account.isSpent() || own < account.reserve() || account.room() > 0;
          own += ITEM_BYTES) {
        account.add(ITEM_BYTES);
      }
      assertThat(account.isEmpty()).as("a latecomer gets nothing").isFalse();
    }

    assertThat(budget.used(use))
        .isBetween(budget.share(use), budget.ceiling(use) + (long) HOLDERS * ITEM_BYTES);
  }

  /** Holders of these stop at twice their share. */
  @ParameterizedTest
  @EnumSource(names = {"ACTIVE_RUNS", "ASSIGNED_WORKFLOWS", "DEFERRED_WORKFLOWS"})
  void anOverdraftLiesWithinTheCeiling(Use use) {
    var account = budget.open(use);
    account.add(budget.ceiling(use));

    assertThat(account.isOverdrawn()).isTrue();
  }
}
