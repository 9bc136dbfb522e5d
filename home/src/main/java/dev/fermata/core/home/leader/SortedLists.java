package dev.fermata.core.home.leader;

import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.home.state.SortedList;
import dev.fermata.core.home.state.WorkflowState;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.home.tables.StartIndex.Entry;
import dev.fermata.core.home.task.LeaderTask;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Label;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves a home's lists of workflows. The leader keeps those in memory that are counted, or sorted
 * by a label, so that a page costs what it holds. A list is gathered a slice for each request, and
 * then follows the writes to the index. Nothing of it is stored, so a workflow pays only while
 * somebody uses a list that it may be in. See journal/ordered-reads.md.
 */
public final class SortedLists implements LeaderTask {
  /** The most workflows that a list may have if it is counted, or sorted by a label. */
  public static final int MAX_WORKFLOWS = 100_000;

  /** Bounds the work for each label of a workflow that is written. */
  private static final int MAX_FOR_A_LABEL = 16;

  private static final long MAX_IDLE_MILLIS = 600_000;

  /** What the lists without a label are filed under. No label has an empty name. */
  private static final String NO_LABEL = "";

  private record Filing(Namespace namespace, String label) {}

  private final WorkflowTable workflows;
  private final Loop loop;
  private final MemoryBudget.Account memory;

  /** The one that was used longest ago comes first. */
  private final SequencedMap<Browse, SortedList> lists = new LinkedHashMap<>();

  /** Each list is filed under its namespace and its first label, in the same order. */
  private final Map<Filing, List<SortedList>> byLabel = new HashMap<>();

  SortedLists(WorkflowTable workflows, Loop loop, MemoryBudget budget) {
    this.workflows = workflows;
    this.loop = loop;
    memory = budget.open(MemoryBudget.Use.WATCHES);
  }

  public static boolean isCounted(Browse browse) {
    return browse.getCounted() || !browse.getOrderLabel().isEmpty();
  }

  Browsed page(Browse browse) {
    if (!isCounted(browse)) {
      return workflows.browse(browse);
    }
    var whole = browse.toBuilder().clearAfter().clearLimit().setCounted(true).build();
    var list = lists.get(whole);
    if (list == null && !makeRoomFor(whole)) {
      return Browsed.newBuilder().setGathering(true).build();
    }
    list = list == null ? new SortedList(whole, workflows) : forget(list);
    list.gather();
    if (list.size() <= MAX_WORKFLOWS) {
      keep(list);
    }
    return list.isGathered()
        ? list.page(browse)
        : Browsed.newBuilder().setGathering(true).setCount(list.size()).build();
  }

  /**
   * Drops the lists that were used longest ago. One that a client is still gathering stays, or two
   * could drop each other for ever.
   */
  private boolean makeRoomFor(Browse browse) {
    var rivals = byLabel.getOrDefault(filingOf(browse), List.of());
    if (rivals.size() >= MAX_FOR_A_LABEL && !dropOneOf(rivals)) {
      return false;
    }
    while (memory.isHalfSpent() && !lists.isEmpty()) {
      if (!dropOneOf(lists.values())) {
        // Other namespaces' lists must not shut this one out, so it may have one beyond that half.
        var own = namespaceOf(browse);
        return !memory.isSpent()
            && lists.keySet().stream().noneMatch(it -> namespaceOf(it).equals(own));
      }
    }
    return true;
  }

  private boolean dropOneOf(Iterable<SortedList> some) {
    for (var list : some) {
      if (list.isGathered() || !isInUse(list)) {
        var _ = forget(list);
        return true;
      }
    }
    return false;
  }

  private boolean isInUse(SortedList list) {
    return loop.millis() - list.usedAtMillis <= loop.timings().request().listTimeoutMillis;
  }

  private void keep(SortedList list) {
    list.usedAtMillis = loop.millis();
    lists.put(list.browse, list);
    byLabel.computeIfAbsent(filingOf(list.browse), _ -> new ArrayList<>()).add(list);
    memory.add(list.bytes());
    workflows.startIndex().observe(this::changed);
  }

  private SortedList forget(SortedList list) {
    lists.remove(list.browse);
    byLabel.computeIfPresent(
        filingOf(list.browse), (_, filed) -> filed.remove(list) && filed.isEmpty() ? null : filed);
    memory.add(-list.bytes());
    if (lists.isEmpty()) {
      workflows.startIndex().observe(null);
    }
    return list;
  }

  private void changed(String id, List<Label> labelsBefore, @Nullable Entry now) {
    update(NO_LABEL, id, now);
    labelsBefore.forEach(label -> update(textOf(label), id, now));
    if (now != null) {
      now.labels().forEach(label -> update(textOf(label), id, now));
    }
  }

  private void update(String label, String id, @Nullable Entry now) {
    for (var list : byLabel.getOrDefault(new Filing(Namespace.of(id), label), List.of())) {
      long before = list.bytes();
      list.set(id, now);
      memory.add(list.bytes() - before);
    }
  }

  /** Lists and watches grow between the uses of a list too, so this also makes room. */
  @Override
  public void tick() {
    while (!lists.isEmpty()) {
      var oldest = lists.firstEntry().getValue();
      boolean isIdle = loop.millis() - oldest.usedAtMillis > MAX_IDLE_MILLIS;
      if (!isIdle && (isInUse(oldest) || !memory.isHalfSpent())) {
        return;
      }
      var _ = forget(oldest);
    }
  }

  /** A list goes by what is written, and looks at the other changes when it is asked. */
  @Override
  public void onChange(WorkflowState workflow) {}

  @Override
  public void close() {
    List.copyOf(lists.values()).forEach(this::forget);
    memory.close();
  }

  public static Namespace namespaceOf(Browse browse) {
    return browse.hasNamespace() ? Namespace.named(browse.getNamespace()) : Namespace.DEFAULT;
  }

  private static Filing filingOf(Browse browse) {
    var label = browse.getLabelsCount() == 0 ? NO_LABEL : textOf(browse.getLabels(0));
    return new Filing(namespaceOf(browse), label);
  }

  private static String textOf(Label label) {
    return label.getName() + "=" + label.getValue();
  }
}
