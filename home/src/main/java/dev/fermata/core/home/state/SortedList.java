package dev.fermata.core.home.state;

import dev.fermata.core.home.tables.StartIndex.Entry;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The workflows of one home that pass one filter, in one order.
 *
 * <p>Invariant: once it is gathered, it is right about each workflow whose stored index entry is.
 * The others are looked at anew for each page.
 */
public final class SortedList {
  /** Two entries of maps and two strings, without their characters. */
  private static final int ENTRY_BYTES = 200;

  private static final int EMPTY_BYTES = 2_000;

  /** It has no cursor and no limit. */
  public final Browse browse;

  public long usedAtMillis;

  private final WorkflowTable workflows;
  private final ListFilter filter;
  private final NavigableMap<String, String> byPlace = new TreeMap<>(WorkflowListing.ID_ORDER);
  private final Map<String, String> places = new HashMap<>();
  private long bytes;

  /** How far the stored list has been read, or null once all of it has. */
  private @Nullable String gatheredTo = "";

  public SortedList(Browse browse, WorkflowTable workflows) {
    this.browse = browse;
    this.workflows = workflows;
    filter = new ListFilter(browse);
    bytes = EMPTY_BYTES + 2L * browse.getSerializedSize();
  }

  public boolean isGathered() {
    return gatheredTo == null;
  }

  public int size() {
    return places.size();
  }

  public long bytes() {
    return bytes;
  }

  /** Reads one more page of the stored list, unless it has all. */
  public void gather() {
    if (gatheredTo == null) {
      return;
    }
    var next = browse.toBuilder().clearOrderLabel().setLimit(WorkflowListing.MAX_RECORDS);
    // Only the records are in the order of ids, and only the index is by labels.
    next.setNewestFirst(browse.getPrefix().isEmpty() || browse.getLabelsCount() > 0);
    var page =
        WorkflowListing.page(
            workflows.store(),
            workflows.startIndex(),
            List.of(),
            next.setAfter(gatheredTo).build());
    page.getWorkflowsList().forEach(it -> set(it.getWorkflow(), Entry.of(it, it.getProgram())));
    gatheredTo = page.getReached().isEmpty() ? null : page.getReached();
  }

  /**
   * @param entry null if the workflow is gone
   */
  public void set(String id, @Nullable Entry entry) {
    var old = places.remove(id);
    if (old != null) {
      byPlace.remove(old);
      bytes -= ENTRY_BYTES + old.length() + id.length();
    }
    if (entry != null && belongs(entry)) {
      var place = WorkflowListing.placeOf(entry, browse);
      places.put(id, place);
      byPlace.put(place, id);
      bytes += ENTRY_BYTES + place.length() + id.length();
    }
  }

  /** Reads only the records of this page. The list must be gathered. */
  public Browsed page(Browse asked) {
    var unsaved = workflows.notInIndex();
    var outdated = new HashSet<String>();
    long count = size();
    for (var workflow : unsaved) {
      if (places.containsKey(workflow.id())) {
        outdated.add(workflow.id());
        count--;
      }
      count += belongs(workflow.indexEntry()) ? 1 : 0;
    }
    var later = byPlace.tailMap(asked.getAfter(), false).values().stream();
    var stored = later.filter(id -> !outdated.contains(id)).iterator();
    var page =
        WorkflowListing.page(workflows.store(), workflows.startIndex(), stored, unsaved, asked);
    return page.toBuilder().setCount(count).build();
  }

  private boolean belongs(Entry entry) {
    return filter.matches(entry) && workflows.isOwn(entry.workflow());
  }
}
