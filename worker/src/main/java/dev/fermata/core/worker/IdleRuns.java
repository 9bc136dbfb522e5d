package dev.fermata.core.worker;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.home.tables.Revisions;
import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.port.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A workflow's later waits count as one, since it may loop. */
  private static final int WAITS_TOLD_APART = 8;

  /** Far more than a lane has at once. Beyond that, all are learnt anew. */
  private static final int MAX_WAITS = 4_000;

  /** The wait that follows so many appends of a workflow of this type. */
  private record Wait(String type, long appends) {}

  /** How many of the runs that were kept at one wait have been woken. */
  static final class HitRate {
    /** The average is over about so many runs. */
    private static final double MEMORY = 64;

    private static final double WORTH_KEEPING = 0.25;

    /** One in so many stays all the same, to show when the waits have become shorter. */
    private static final int SAMPLE = 16;

    private double rate = 1;
    private int passedOver;

    void add(boolean wasWoken) {
      rate += ((wasWoken ? 1 : 0) - rate) / MEMORY;
    }

    boolean keepsAnother() {
      passedOver = (passedOver + 1) % SAMPLE;
      return rate >= WORTH_KEEPING || passedOver == 0;
    }
  }

  private final Loop loop;
  private final MemoryBudget budget;
  private final MemoryBudget.Account memory;
  private final Consumer<Run> evict;
  private final Map<Wait, HitRate> hitRates = new HashMap<>();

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
    var hitRate = run.home.phase() instanceof Phase.Parked ? hitRateAt(run) : null;
    if (hitRate != null && !hitRate.keepsAnother()) {
      evict.accept(run);
      return;
    }
    runs.add(run.asIdle, loop.millis());
    run.hitRate = hitRate;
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
      run.hitRate = null;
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
    if (run.hitRate != null) {
      run.hitRate.add(wasWoken);
    }
  }

  private HitRate hitRateAt(Run run) {
    if (hitRates.size() > MAX_WAITS) {
      hitRates.clear();
    }
    long appends = Math.min(Revisions.count(run.home.revision()), WAITS_TOLD_APART);
    return hitRates.computeIfAbsent(new Wait(run.supervision.type(), appends), _ -> new HitRate());
  }
}
