package dev.fermata.core.home.tables;

import dev.fermata.core.port.Key;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Unindexed;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The new workflows that have no entries in the home's indexes yet. They are listed in one stored
 * value instead. Many workflows end within seconds, and would each put and delete three index
 * entries on every replica.
 *
 * <p>Invariant: each workflow here is {@code WorkflowState.isUnderWay under way}, so a new leader
 * must load it anyway, and keeps its timer in memory.
 */
public final class UnindexedWorkflows {
  /**
   * These two limits bound the list, which each save writes whole if it has changed. They are part
   * of the stored format, since all replicas must index a workflow at the same command.
   */
  private static final int MAX_WORKFLOWS = 1_024;

  private static final long MAX_AGE_MILLIS = 3_000;

  private static final byte[] KEY = Key.of(0x7c).bytes();

  private final Store store;

  /** The shard time at which each started, oldest first. */
  private final SequencedMap<String, Long> startTimes = new LinkedHashMap<>();

  private boolean unwritten;

  public UnindexedWorkflows(Store store) {
    this.store = store;
    var bytes = store.get(KEY);
    if (bytes != null) {
      var stored = Stored.parse(Unindexed.parser(), bytes);
      for (int i = 0; i < stored.getWorkflowsCount(); i++) {
        startTimes.put(stored.getWorkflows(i), stored.getStartTimes(i));
      }
    }
  }

  public void add(String workflow, long time) {
    startTimes.put(workflow, time);
    unwritten = true;
  }

  public void remove(String workflow) {
    unwritten |= startTimes.remove(workflow) != null;
  }

  public Stream<String> ids() {
    return startTimes.keySet().stream();
  }

  /** The oldest workflow, if it is over a limit and so must be indexed now. */
  public @Nullable String overdue(long time) {
    var oldest = startTimes.firstEntry();
    return oldest != null
            && (startTimes.size() > MAX_WORKFLOWS || time - oldest.getValue() > MAX_AGE_MILLIS)
        ? oldest.getKey()
        : null;
  }

  public void save() {
    if (unwritten && startTimes.isEmpty()) {
      store.delete(KEY);
    } else if (unwritten) {
      var stored =
          Unindexed.newBuilder()
              .addAllWorkflows(startTimes.keySet())
              .addAllStartTimes(startTimes.values());
      store.put(KEY, stored.build().toByteArray());
    }
    unwritten = false;
  }
}
