package dev.fermata.core.home.scheduling;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.SuspendedIndex;
import dev.fermata.core.home.tables.SuspendedIndex.Due;
import dev.fermata.core.tuple.FairLines;
import dev.fermata.core.tuple.Namespace;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A home's runnable workflows that no worker has, and the bound on their number. All of them are in
 * the store's index of active workflows, so this is soft state: a new leader finds them there.
 *
 * <p>While there is memory for its id, a workflow stands in a <i>line</i> for what it needs: room
 * to run, more answers, or room to commit at some shard. The others are <i>left out</i>, and are
 * found by passes over that index.
 *
 * <p>Invariant: each workflow that was left out is visited by the current pass or by the next.
 */
final class Backlog {
  /**
   * The line of those that wait for room to run. Those of {@link Gathering} have lower numbers, and
   * the others that of a shard.
   */
  static final int TO_RUN = -1;

  /** About what a workflow costs from when a new leader wakes it until it is deferred again. */
  private static final int ENTRY_BYTES = 1 << 10;

  /** A line gives back this many workflows at once, or this many bytes and one workflow. */
  static final int MAX_RELEASED = 256;

  private static final int MAX_RELEASED_BYTES = 4 << 20;

  private static final int PAGE = 1_024;

  /** A pass runs each stuck workflow again in vain, which must leave the lane to the others. */
  private static final int PAGE_IN_AN_OUTAGE = PAGE / 8;

  /**
   * One workflow in a line.
   *
   * @param bytes how much it needs
   * @param readAgain whether a watch of it has fired
   */
  record Entry(String workflow, String type, int line, long bytes, boolean readAgain) {}

  private final WorkflowTable workflows;
  private final Assignments assignments;
  private final Gathering gathering;
  private final IntPredicate hasRoomToCommit;
  private final Consumer<String> watchAgain;
  private final MemoryBudget.Account memory;
  private final long maxBytesLeftOut;

  private final Map<String, Entry> entries = new HashMap<>();
  private final Map<Integer, FairLines<String>> lines = new TreeMap<>();

  /** By type, the bytes that were left out before the current pass, and that it has not visited. */
  private Map<String, Long> unvisited = new HashMap<>();

  /** The same for those that have been left out since it began. */
  private Map<String, Long> added = new HashMap<>();

  private boolean needsPass;
  private boolean mayBeginPass;

  /** The last entry that the current pass has visited; null between passes. */
  private @Nullable Due cursor;

  Backlog(
      WorkflowTable workflows,
      Assignments assignments,
      MemoryBudget budget,
      Gathering gathering,
      IntPredicate hasRoomToCommit,
      Consumer<String> watchAgain) {
    this.workflows = workflows;
    this.assignments = assignments;
    this.gathering = gathering;
    this.hasRoomToCommit = hasRoomToCommit;
    this.watchAgain = watchAgain;
    this.memory = budget.open(MemoryBudget.Use.DEFERRED_WORKFLOWS);
    this.maxBytesLeftOut = budget.backlogOnDisk();
  }

  /**
   * Puts a workflow in line. If there is no memory for that, the newest of the longest line is left
   * out, which may be this one. So a dead shard's line cannot keep out the commits that wait only a
   * moment for a healthy one. A type whose starts are still let in keeps its entries, since it must
   * be counted to be refused.
   */
  void add(Entry entry) {
    boolean lacksRoom = isOverdrawn() && !isInLine(entry.workflow) && !hasReserve(entry.type);
    putInLine(entry);
    if (lacksRoom) {
      var longest = Collections.max(lines.values(), Comparator.comparingInt(FairLines::size));
      var loser = longest.newestOfLongestLine();
      leaveOut(loser, remove(loser));
    }
  }

  /** One that is in the same line already keeps its place. */
  private void putInLine(Entry entry) {
    var id = entry.workflow;
    var earlier = entries.get(id);
    boolean readAgain = entry.readAgain || (earlier != null && earlier.readAgain);
    if (earlier != null && earlier.line != entry.line) {
      remove(id);
    }
    var replaced = entries.put(id, new Entry(id, entry.type, entry.line, entry.bytes, readAgain));
    assignments.count(entry.type, 1);
    if (replaced != null) {
      assignments.count(replaced.type, -1);
    } else {
      lines.computeIfAbsent(entry.line, _ -> new FairLines<>(Namespace::of)).add(id);
      memory.add(ENTRY_BYTES);
    }
  }

  /** Takes a workflow out of its line, if it is in one. Returns whether a watch of it had fired. */
  boolean remove(String workflow) {
    var entry = entries.remove(workflow);
    if (entry == null) {
      return false;
    }
    Objects.requireNonNull(lines.get(entry.line)).remove(workflow);
    memory.add(-ENTRY_BYTES);
    assignments.count(entry.type, -1);
    return entry.readAgain;
  }

  /** Keeps nothing of a workflow. A watch that had fired is sent again, and so fires again. */
  void leaveOut(String id, boolean readAgain) {
    var workflow = workflows.find(id);
    if (workflow != null) {
      needsPass = true;
      added.merge(StartGates.typeOf(workflow.start()), bytesOf(workflow), Long::sum);
    }
    if (readAgain) {
      watchAgain.accept(id);
    }
  }

  boolean isInLine(String workflow) {
    return entries.containsKey(workflow);
  }

  boolean hasLeftOut() {
    return needsPass || cursor != null;
  }

  boolean isOverdrawn() {
    return !memory.isEmpty() && memory.isOverdrawn();
  }

  /** Whether a large workflow would have to wait for memory, or behind others that do. */
  boolean holdsLargeOnes() {
    var waiting = lines.get(TO_RUN);
    return !assignments.hasRoomForALargeOne() || (waiting != null && !waiting.isEmpty());
  }

  /** Whether the workflow is better left asleep, even with so many more answers. */
  boolean letsGather(WorkflowState workflow, int arriving) {
    return gathering.suits(workflow, arriving)
        && !assignments.has(workflow.id())
        && !memory.isHalfSpent();
  }

  /** How much of its room on disk this type has used. It is full at 1. */
  double fillOf(String type) {
    long bytes = hasLeftOut() ? unvisited.getOrDefault(type, 0L) + added.getOrDefault(type, 0L) : 0;
    return (double) bytes / maxBytesLeftOut;
  }

  /**
   * Whether this type has too many. While a shard is missing, only the far larger bound on disk
   * applies, since a workflow may not need that shard.
   */
  boolean isFullOf(String type, BooleanSupplier isInOutage) {
    if (fillOf(type) >= 1) {
      return true;
    }
    return ((!memory.isEmpty() && memory.isSpent()) || assignments.isFull())
        && !hasReserve(type)
        && !assignments.isBelowItsPart(Namespace.of(type))
        && !isInOutage.getAsBoolean();
  }

  /** Each type may have a few entries in a full backlog, so that a stuck one stops no other. */
  private boolean hasReserve(String type) {
    return assignments.hasReserve(type) && !memory.isExhausted();
  }

  /** Removes some of the oldest of each line that may move, and hands them over. Once a tick. */
  void release(Consumer<Entry> wake) {
    gathering.tick();
    lines.forEach(
        (line, waiting) -> {
          long bytes = 0;
          int most = Gathering.hasLine(line) ? gathering.wokenFrom(line) : MAX_RELEASED;
          int left = Math.min(waiting.size(), most);
          for (; left > 0 && bytes < MAX_RELEASED_BYTES && hasRoom(line); left--) {
            var entry = Objects.requireNonNull(entries.get(waiting.poll()));
            remove(entry.workflow);
            bytes += entry.bytes;
            wake.accept(entry);
          }
        });
  }

  private boolean hasRoom(int line) {
    return line < 0 ? assignments.hasRoomForALargeOne() : hasRoomToCommit.test(line);
  }

  /** Passes are paced, since one may only find that its workflows must be left out again. */
  void allowPass() {
    mayBeginPass = true;
  }

  /** Goes on with the pass for a few active workflows, or until the visitor returns false. */
  void visitSome(BooleanSupplier isInOutage, Predicate<String> visitor) {
    var after = cursor;
    if (after == null) {
      if (!needsPass || !mayBeginPass) {
        return;
      }
      needsPass = false;
      mayBeginPass = false;
      unvisited = added;
      added = new HashMap<>();
      after = new Due(SuspendedIndex.NOW, "");
      // The index may not list these yet. By the next pass it does.
      if (!workflows.unwritten().stream().allMatch(it -> visitor.test(it.id()))) {
        needsPass = true;
      }
    }
    int limit = isInOutage.getAsBoolean() ? PAGE_IN_AN_OUTAGE : PAGE;
    var page = workflows.due(after, SuspendedIndex.NOW + 1, limit);
    cursor = page.size() < limit ? null : page.getLast();
    for (var entry : page) {
      if (!visitor.test(entry.workflow())) {
        cursor = entry;
        return;
      }
    }
    if (cursor == null) {
      unvisited.clear();
    }
  }

  /** Notes that a pass has come to a workflow that was left out. */
  void visited(WorkflowState workflow) {
    unvisited.computeIfPresent(
        StartGates.typeOf(workflow.start()), (_, bytes) -> Math.max(0, bytes - bytesOf(workflow)));
  }

  private static long bytesOf(WorkflowState workflow) {
    return ENTRY_BYTES + workflow.historyBytes();
  }

  void close() {
    memory.close();
  }
}
