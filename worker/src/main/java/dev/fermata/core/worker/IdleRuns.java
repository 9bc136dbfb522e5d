package dev.fermata.core.worker;

import dev.fermata.core.admission.MemoryBudget;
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
 * <p>So every run stays for a moment, and stays longer only if the recent runs of its type were
 * woken in that time. Those that wait for people seldom are.
 */
final class IdleRuns {
  private static final int MAX_RUNS = 10_000;

  /** Far more types than a lane runs at once. Beyond that, all are learnt anew. */
  private static final int MAX_TYPES = 1_000;

  /** What has become of the runs of one type that were kept for longer. */
  private static final class HitRate {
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
  private final Map<String, HitRate> hitRates = new HashMap<>();

  // Each run has the time at which it became idle. The oldest is first.
  private final IntrusiveList<Run> recent = new IntrusiveList<>();
  private final IntrusiveList<Run> kept = new IntrusiveList<>();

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
    recent.add(run.asIdle, loop.millis());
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
      memory.add(-run.memory.idleBytes);
    }
  }

  List<Run> toList() {
    var all = kept.toList();
    all.addAll(recent.toList());
    return all;
  }

  void tick() {
    var timings = loop.timings().workflow();
    while (!recent.isEmpty() && recent.first().value <= loop.millis() - timings.parkAfterMillis) {
      var link = recent.first();
      if (hitRateOf(link.item).keepsAnother()) {
        kept.putLast(link, link.value);
      } else {
        evict.accept(link.item);
      }
    }
    shrink();
    while (size() > MAX_RUNS
        || (size() > 0 && oldest().value <= loop.millis() - timings.evictAfterMillis)) {
      evictOldest();
    }
  }

  /** The newest stays, so that a workflow larger than the budget is not replayed at each step. */
  private void shrink() {
    long room =
        budget.share(MemoryBudget.Use.IDLE_RUNS) - budget.used(MemoryBudget.Use.ACTIVE_RUNS);
    while (size() > 1 && budget.used(MemoryBudget.Use.IDLE_RUNS) >= room) {
      evictOldest();
    }
  }

  private void evictOldest() {
    var run = oldest().item;
    note(run, false);
    evict.accept(run);
  }

  private IntrusiveList.Link<Run> oldest() {
    return (kept.isEmpty() ? recent : kept).first();
  }

  private int size() {
    return recent.size() + kept.size();
  }

  private void note(Run run, boolean wasWoken) {
    if (run.asIdle.list() == kept) {
      hitRateOf(run).add(wasWoken);
    }
  }

  private HitRate hitRateOf(Run run) {
    if (hitRates.size() > MAX_TYPES) {
      hitRates.clear();
    }
    return hitRates.computeIfAbsent(run.supervision.type(), _ -> new HitRate());
  }
}
