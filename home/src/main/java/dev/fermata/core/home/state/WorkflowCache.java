package dev.fermata.core.home.state;

import dev.fermata.core.port.IntrusiveList;
import dev.fermata.core.port.timing.WorkflowTimings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The write-back cache of a {@link WorkflowTable}: which workflows are in memory, which of those
 * have changed, and when each is written or evicted. One lookup finds a workflow, and its {@link
 * Slot} has its places in the queues.
 *
 * <p>Invariant: a workflow that has changed is written before it is evicted, and is evicted only
 * between commands.
 */
final class WorkflowCache {
  private static final int SAVES_IN_MEMORY = 10;
  private static final int MAX_UNCHANGED_IN_MEMORY = 5_000;

  /** Workflows up to this size are limited only by their number. */
  private static final int SMALL_BYTES = 2 << 10;

  /** The last large workflows that were used stay, since the current command may hold them. */
  private static final int MIN_LARGE_IN_MEMORY = 4;

  /** What the cache notes about one workflow. */
  static final class Slot {
    /** Among the small or the large ones, with the number of the save after which it was used. */
    private final IntrusiveList.Link<WorkflowState> use;

    /** Among the changed ones, with the time of its last change. */
    private final IntrusiveList.Link<WorkflowState> change;

    /** Its size, if it is large. */
    private long bytes;

    /** The number of the save after which it was last written. */
    private long writtenAt = -1;

    Slot(WorkflowState workflow) {
      use = new IntrusiveList.Link<>(workflow);
      change = new IntrusiveList.Link<>(workflow);
    }
  }

  private final Consumer<WorkflowState> writer;
  private final Map<String, WorkflowState> byId = new HashMap<>();

  // The least recently used is first.
  private final IntrusiveList<WorkflowState> small = new IntrusiveList<>();
  private final IntrusiveList<WorkflowState> large = new IntrusiveList<>();

  /** The changed ones that are written once they are idle, with the longest idle first. */
  private final IntrusiveList<WorkflowState> changed = new IntrusiveList<>();

  /** Those that have changed again since such a write, and wait for the next save. */
  private final IntrusiveList<WorkflowState> changedAgain = new IntrusiveList<>();

  private long largeBytes;
  private LongSupplier maxLargeBytes = () -> Long.MAX_VALUE;
  private long saves;

  /**
   * @param writer stores a workflow, and then calls {@link #weigh} or {@link #remove}
   */
  WorkflowCache(Consumer<WorkflowState> writer) {
    this.writer = writer;
  }

  void limit(LongSupplier maxBytes) {
    maxLargeBytes = maxBytes;
  }

  /** Does not count as a use. */
  @Nullable WorkflowState peek(String id) {
    return byId.get(id);
  }

  @Nullable WorkflowState use(String id) {
    var workflow = byId.get(id);
    var list = workflow == null ? null : workflow.slot.use.list();
    if (workflow != null && list != null) {
      list.putLast(workflow.slot.use, saves);
    }
    return workflow;
  }

  void addNew(WorkflowState workflow) {
    byId.put(workflow.id(), workflow);
    small.add(workflow.slot.use, saves);
    weigh(workflow, 0);
  }

  /** Adds a workflow that was read from the store, and makes room among the unchanged ones. */
  void addLoaded(WorkflowState workflow, int recordBytes) {
    if (byId.size() - changed.size() - changedAgain.size() >= MAX_UNCHANGED_IN_MEMORY) {
      var oldest = leastRecentlyUsed();
      if (!oldest.slot.change.isListed()) {
        remove(oldest);
      }
    }
    addNew(workflow);
    weigh(workflow, recordBytes);
    shrink(false);
  }

  /** Notes a workflow's size, given that of its record. */
  void weigh(WorkflowState workflow, int recordBytes) {
    var slot = workflow.slot;
    if (slot.use.isListed()) {
      long bytes = recordBytes + workflow.loadedBytes();
      var list = bytes > SMALL_BYTES ? large : small;
      if (list != slot.use.list()) {
        list.putLast(slot.use, saves);
      }
      setBytes(slot, list == large ? bytes : 0);
    }
  }

  void changed(WorkflowState workflow, long time) {
    var slot = workflow.slot;
    if (slot.writtenAt == saves) {
      changedAgain.add(slot.change, time);
    } else {
      changed.putLast(slot.change, time);
    }
  }

  boolean hasChanged(WorkflowState workflow) {
    return workflow.slot.change.isListed();
  }

  List<WorkflowState> unwritten() {
    var all = changed.toList();
    all.addAll(changedAgain.toList());
    return all;
  }

  void write(WorkflowState workflow) {
    var _ = workflow.slot.change.remove();
    workflow.slot.writtenAt = saves;
    writer.accept(workflow);
  }

  /**
   * Writes the workflows that have become idle. This does most of a save's work early and in small
   * steps, since a save blocks its lane. A workflow is written this way at most once between two
   * saves.
   */
  void writeIdle(long time) {
    while (!changed.isEmpty()
        && time - changed.first().value >= WorkflowTimings.IDLE_RECORD_MILLIS) {
      write(changed.first().item);
    }
    shrink(true);
  }

  /** Writes all that have changed, and evicts those that have long been unused. */
  void save() {
    for (var list : List.of(changed, changedAgain)) {
      while (!list.isEmpty()) {
        write(list.first().item);
      }
    }
    saves++;
    for (var list : List.of(small, large)) {
      while (!list.isEmpty() && saves - list.first().value > SAVES_IN_MEMORY) {
        remove(list.first().item);
      }
    }
  }

  /** Forgets a workflow, and that it has changed. */
  void remove(WorkflowState workflow) {
    var _ = workflow.slot.change.remove();
    remove(workflow.id());
  }

  /** Only for one that has not changed. */
  void remove(String id) {
    var workflow = byId.remove(id);
    if (workflow != null) {
      var _ = workflow.slot.use.remove();
      setBytes(workflow.slot, 0);
    }
  }

  private WorkflowState leastRecentlyUsed() {
    boolean isLarge =
        large.size() > MIN_LARGE_IN_MEMORY
            && (small.isEmpty() || large.first().value <= small.first().value);
    return (isLarge ? large : small).first().item;
  }

  /** Evicts large workflows until the rest fit. */
  private void shrink(boolean mayWrite) {
    int candidates = large.size() - MIN_LARGE_IN_MEMORY;
    long most = candidates > 0 ? maxLargeBytes.getAsLong() : Long.MAX_VALUE;
    var next = candidates > 0 ? large.first() : null;
    for (; next != null && candidates > 0 && largeBytes > most; candidates--) {
      var workflow = next.item;
      next = next.later();
      if (hasChanged(workflow) && mayWrite) {
        write(workflow);
      }
      if (!hasChanged(workflow)) {
        remove(workflow);
      }
    }
  }

  private void setBytes(Slot slot, long bytes) {
    largeBytes += bytes - slot.bytes;
    slot.bytes = bytes;
  }
}
