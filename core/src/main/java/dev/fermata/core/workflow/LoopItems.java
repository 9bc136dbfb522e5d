package dev.fermata.core.workflow;

import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Loop;
import java.util.List;

/**
 * Tells which items of its loops a sleep or a fork is for, as a hash that is 0 if nothing says so.
 * An item is known by its {@linkplain Fingerprints#ofFirstValue first value}, so it stays the same
 * item when another of its values changes.
 */
final class LoopItems {
  private LoopItems() {}

  /** Hashes the items of the loops in which the branch waits, and those that it was forked for. */
  static int of(Branch branch) {
    var loops = branch.routine instanceof Routine.Code(var code) ? code.loops() : List.<Loop>of();
    return loops.isEmpty()
        ? branch.loopItems
        : branch.loopItems + Frames.metered(() -> sum(firstValues(loops)));
  }

  /** Hashes those items of the running loops that the fork's code captures. */
  static int capturedBy(Object task) {
    var items = firstValues(Frames.current().loops());
    return items.isEmpty()
        ? 0
        : sum(Fingerprints.ofFirstValuesIn(task).stream().filter(items::contains).toList());
  }

  private static List<Long> firstValues(List<Loop> loops) {
    return loops.stream().map(LoopItems::firstValue).filter(hash -> hash != 0).toList();
  }

  private static long firstValue(Loop loop) {
    try {
      return Fingerprints.ofFirstValue(loop.item());
    } catch (RuntimeException _) {
      return 0; // A view is out of date. That is no failure unless the program reads it.
    }
  }

  private static int sum(List<Long> hashes) {
    return hashes.stream().distinct().mapToInt(hash -> Long.hashCode(hash)).sum();
  }
}
