package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.Namespace;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * The runnable workflows that wait in the store, because there is no memory to run or to commit
 * them. This is soft state: a new leader finds them as it finds all others.
 */
final class DeferredWorkflows {
  /** The queue of those that wait for room to run. The others are numbered by a shard. */
  static final int TO_RUN = -1;

  /** The queue of those that gather more answers, so that they are loaded once for all. */
  static final int GATHERING = -2;

  /** About what a workflow costs from when a new leader wakes it until it is deferred again. */
  private static final int ENTRY_BYTES = 1 << 10;

  /** A queue gives back this many workflows at once, or this many bytes and one workflow. */
  static final int MAX_RELEASED = 256;

  private static final int MAX_RELEASED_BYTES = 4 << 20;

  /**
   * One workflow that waits.
   *
   * @param bytes how much it needs
   * @param readAgain whether a watch of it has fired
   */
  record Entry(String workflow, String type, int queue, long bytes, boolean readAgain) {}

  private final MemoryBudget.Account memory;
  private final ObjIntConsumer<String> countType;
  private final Map<String, Entry> entries = new HashMap<>();
  private final Map<Integer, FairLines<String>> queues = new TreeMap<>();

  DeferredWorkflows(MemoryBudget budget, ObjIntConsumer<String> countType) {
    this.countType = countType;
    memory = budget.open(MemoryBudget.Use.DEFERRED_WORKFLOWS);
  }

  /** Adds a workflow. One that is in the same queue already keeps its place. */
  void add(Entry entry) {
    var id = entry.workflow;
    var earlier = entries.get(id);
    boolean readAgain = entry.readAgain || (earlier != null && earlier.readAgain);
    if (earlier != null && earlier.queue != entry.queue) {
      remove(id);
    }
    var replaced = entries.put(id, new Entry(id, entry.type, entry.queue, entry.bytes, readAgain));
    countType.accept(entry.type, 1);
    if (replaced != null) {
      countType.accept(replaced.type, -1);
    } else {
      queues.computeIfAbsent(entry.queue, _ -> new FairLines<>(Namespace::of)).add(id);
      memory.add(ENTRY_BYTES);
    }
  }

  /**
   * Adds a workflow, and removes the newest of the longest queue, which may be that one. So a dead
   * shard's queue cannot keep out the commits that wait only a moment for a healthy one.
   */
  Entry displace(Entry entry) {
    add(entry);
    var longest = Collections.max(queues.values(), Comparator.comparingInt(FairLines::size));
    var loser = Objects.requireNonNull(entries.get(longest.newestOfLongestLine()));
    remove(loser.workflow);
    return loser;
  }

  /** Removes a workflow if it is here, and returns whether a watch of it had fired. */
  boolean remove(String workflow) {
    var entry = entries.remove(workflow);
    if (entry == null) {
      return false;
    }
    Objects.requireNonNull(queues.get(entry.queue)).remove(workflow);
    memory.add(-ENTRY_BYTES);
    countType.accept(entry.type, -1);
    return entry.readAgain;
  }

  boolean hasWaiting(int queue) {
    var waiting = queues.get(queue);
    return waiting != null && !waiting.isEmpty();
  }

  /** Whether so many wait on this node that a home with some of them should take no new work. */
  boolean isFull() {
    return !memory.isEmpty() && memory.isSpent();
  }

  boolean isHalfFull() {
    return memory.isHalfSpent();
  }

  boolean isOverdrawn() {
    return !memory.isEmpty() && memory.isOverdrawn();
  }

  boolean isExhausted() {
    return memory.isExhausted();
  }

  boolean contains(String workflow) {
    return entries.containsKey(workflow);
  }

  /** Removes some of the oldest of each queue that has room, and hands them over. */
  void release(IntPredicate hasRoom, Consumer<Entry> wake) {
    queues.forEach(
        (queue, waiting) -> {
          long bytes = 0;
          for (int left = Math.min(waiting.size(), MAX_RELEASED);
              left > 0 && bytes < MAX_RELEASED_BYTES && hasRoom.test(queue);
              left--) {
            var entry = Objects.requireNonNull(entries.get(waiting.poll()));
            remove(entry.workflow);
            bytes += entry.bytes;
            wake.accept(entry);
          }
        });
  }

  void close() {
    memory.close();
  }
}
