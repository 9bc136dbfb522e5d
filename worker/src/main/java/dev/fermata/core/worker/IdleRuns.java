package dev.fermata.core.worker;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.port.Loop;
import java.util.List;
import java.util.function.Consumer;

/**
 * A worker's cache of the runs whose progress is all at their homes. Evicting one costs a load and
 * a replay when it is next woken. Keeping one costs the collector, which copies and marks its
 * objects again and again.
 *
 * <p>So a run that parks is kept only if others at the same wait have lately been woken before
 * their eviction. Those that wait for people seldom are.
 */
final class IdleRuns {
  private static final int MAX_RUNS = 10_000;

  private final Loop loop;
  private final MemoryBudget budget;
  private final MemoryBudget.Account memory;
  private final Consumer<Run> evict;
  private final HitRates hitRates = new HitRates();

  /** Each has the time at which it became idle. The oldest is first. */
  private final IntrusiveList<Run> runs = new IntrusiveList<>();

  /**
   * @param evict must {@link #remove} the run
   */
  IdleRuns(Loop loop, MemoryBudget budget, Consumer<Run> evict) {
    this.loop = loop;
    this.budget = budget;
    this.memory = budget.open(MemoryBudget.Use.IDLE_RUNS);
    this.evict = evict;
  }

  void add(Run run) {
    remove(run);
    var hitRate = run.home.phase() instanceof Phase.Parked ? hitRates.at(run) : null;
    if (hitRate != null && !hitRate.keepsAnother()) {
      evict.accept(run);
      return;
    }
    runs.add(run.asIdle, loop.millis());
    run.idleRate = hitRate;
    run.memory.idleBytes = run.memory.heldBytes();
    memory.add(run.memory.idleBytes);
    shrink();
  }

  void wake(Run run) {
    note(run, true);
    remove(run);
  }

  void remove(Run run) {
    if (run.asIdle.remove()) {
      if (run.idleRate != null) {
        run.idleRate.release();
        run.idleRate = null;
      }
      memory.add(-run.memory.idleBytes);
    }
  }

  List<Run> toList() {
    return runs.toList();
  }

  void tick() {
    shrink();
    long longAgo = loop.millis() - loop.timings().workflow().evictAfterMillis;
    while (runs.size() > MAX_RUNS || (!runs.isEmpty() && runs.first().value <= longAgo)) {
      evictOldest();
    }
  }

  /** The newest stays, so that a workflow larger than the budget is not replayed at each step. */
  private void shrink() {
    long room =
        budget.share(MemoryBudget.Use.IDLE_RUNS) - budget.used(MemoryBudget.Use.ACTIVE_RUNS);
    while (runs.size() > 1 && budget.used(MemoryBudget.Use.IDLE_RUNS) >= room) {
      evictOldest();
    }
  }

  private void evictOldest() {
    var run = runs.first().item;
    note(run, false);
    evict.accept(run);
  }

  private static void note(Run run, boolean wasWoken) {
    if (run.idleRate != null) {
      run.idleRate.add(wasWoken);
    }
  }
}
