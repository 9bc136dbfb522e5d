package dev.fermata.core.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.home.tables.StartIndex;
import dev.fermata.core.home.tables.StartIndex.Entry;
import dev.fermata.core.home.tables.StartIndex.Section;
import dev.fermata.core.home.tables.Table;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Browse;
import dev.fermata.core.schema.Browsed;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Namespace;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a home's workflows: newest first from the {@link StartIndex}, or by id from
 * their records. A page examines a bounded number of workflows, and reports how far it got. It
 * writes nothing.
 *
 * <p>A workflow's <em>place</em> is its sort key in the list, as a text. So the pages of all shards
 * can be merged, and a place serves as a cursor.
 */
public final class WorkflowListing {
  /**
   * The order of ids and places in the store. It compares UTF-8 bytes, unlike {@link
   * String#compareTo}.
   */
  public static final Comparator<String> ID_ORDER =
      Comparator.comparing(id -> id.getBytes(UTF_8), Arrays::compareUnsigned);

  public static final int MAX_RECORDS = 250;

  /** Each takes three reads: its agenda, its record and its entry. */
  private static final int MAX_UNFINISHED_PASSED_OVER = MAX_RECORDS / 3;

  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_ENTRIES_IN_A_SECTION = 1_000;
  private static final int TIME_DIGITS = 16;
  private static final Pattern TIME = Pattern.compile("[0-7][0-9a-f]{15}");

  private final Store store;
  private final StartIndex index;
  private final Browse browse;
  private final ListFilter filter;
  private final Namespace namespace;
  private final int limit;

  /** The matching entries, by their places. */
  private final SortedMap<String, Entry> found = new TreeMap<>(ID_ORDER);

  private final Map<String, Status> statuses = new HashMap<>();
  private int examined;
  private int matches;
  private long bytes;

  /** The place up to which nothing was left out, if the page filled up before the list ended. */
  private String reached = "";

  private WorkflowListing(Store store, StartIndex index, Browse browse) {
    this.store = store;
    this.index = index;
    this.browse = browse;
    filter = new ListFilter(browse);
    namespace = filter.namespace();
    limit = Math.clamp(browse.getLimit(), 1, MAX_RECORDS);
  }

  public static String placeOf(Status status, Browse browse) {
    return placeOf(Entry.of(status, status.getProgram()), browse);
  }

  static String placeOf(Entry entry, Browse browse) {
    var id = Namespace.localName(entry.workflow());
    if (!browse.getOrderLabel().isEmpty()) {
      return LabelOrder.placeOf(entry.labels(), browse) + id;
    }
    return browse.getNewestFirst()
        ? HexFormat.of().toHexDigits(Long.MAX_VALUE - entry.startedMillis()) + id
        : id;
  }

  /** Whether its {@code after} can be the end of an earlier page in the same order. */
  public static boolean hasValidCursor(Browse browse) {
    var after = browse.getAfter();
    return after.isEmpty()
        || (browse.getOrderLabel().isEmpty()
            ? !browse.getNewestFirst() || TIME.matcher(after).lookingAt()
            : LabelOrder.isCursor(after));
  }

  /**
   * A page of a list whose order is kept in memory.
   *
   * @param stored its workflows after the cursor, by their stored state, without the unsaved ones
   */
  static Browsed page(
      Store store,
      StartIndex index,
      Iterator<String> stored,
      Collection<WorkflowState> unsaved,
      Browse browse) {
    var listing = new WorkflowListing(store, index, browse);
    for (boolean goesOn = true; goesOn && stored.hasNext(); ) {
      var id = stored.next();
      var status = listing.read(id, store.get(Table.RECORDS.key(id)));
      goesOn = listing.examine(index.find(status), MAX_RECORDS);
    }
    return listing.browsedWith(unsaved);
  }

  static Browsed page(
      Store store, StartIndex index, Collection<WorkflowState> unsaved, Browse browse) {
    if (!hasValidCursor(browse)) {
      return Browsed.getDefaultInstance();
    }
    var workflowListing = new WorkflowListing(store, index, browse);
    if (browse.getNewestFirst()) {
      Arrays.stream(Section.values())
          .filter(workflowListing.filter::wants)
          .forEach(workflowListing::scanIndex);
    } else {
      workflowListing.scanRecords();
    }
    return workflowListing.browsedWith(unsaved);
  }

  private Browsed browsedWith(Collection<WorkflowState> unsaved) {
    for (var workflow : unsaved) {
      if (!namespace.owns(workflow.id())) {
        continue; // It may have the place of one that is listed.
      }
      var entry = workflow.indexEntry();
      found.remove(placeOf(entry));
      if (consider(entry)) {
        statuses.put(workflow.id(), workflow.status());
      }
    }
    return browsed();
  }

  private void scanIndex(Section section) {
    var after = browse.getAfter();
    long from = browse.hasUntilWallMillis() ? browse.getUntilWallMillis() - 1 : Long.MAX_VALUE;
    long cursor =
        Long.MAX_VALUE - (after.isEmpty() ? 0 : Long.parseLong(after, 0, TIME_DIGITS, 16));
    var fromId = !after.isEmpty() && cursor <= from ? after.substring(TIME_DIGITS) + '\0' : "";
    long since = Math.max(0, browse.getSinceWallMillis());
    examined = matches = 0;
    if (Math.min(from, cursor) >= since) {
      var ruledOut =
          index.scan(
              namespace,
              section,
              browse.getLabelsList(),
              Math.min(from, cursor),
              namespace.searchKey(fromId),
              since,
              entry -> examine(entry, MAX_ENTRIES_IN_A_SECTION));
      if (ruledOut != null) {
        stopAt(ruledOut);
      }
    }
  }

  /**
   * Scans workflows by id. Only unfinished workflows have an agenda, so a list of those scans the
   * agendas and skips all others.
   */
  private void scanRecords() {
    boolean unfinished = !filter.wants(Section.COMMITTED) && !filter.wants(Section.ABORTED);
    var table = unfinished ? Table.AGENDAS : Table.RECORDS;
    boolean resumed = ID_ORDER.compare(browse.getAfter(), browse.getPrefix()) >= 0;
    store.scan(
        table.key(namespace.searchKey(resumed ? browse.getAfter() + '\0' : browse.getPrefix())),
        table.end(),
        (key, value) -> {
          var id = Table.workflowOf(key);
          if (!filter.isWanted(id)) {
            return false;
          }
          var status = read(id, unfinished ? store.get(Table.RECORDS.key(id)) : value);
          var entry = index.find(status);
          boolean goesOn = examine(entry, MAX_RECORDS);
          if (goesOn && unfinished && examined - matches >= MAX_UNFINISHED_PASSED_OVER) {
            stopAt(entry);
            return false;
          }
          return goesOn;
        });
  }

  /** Examines one entry, and returns whether the scan should continue. */
  private boolean examine(Entry entry, int maxExamined) {
    matches += consider(entry) ? 1 : 0;
    boolean full = matches >= limit || ++examined >= maxExamined || bytes >= MAX_BYTES;
    if (full) {
      stopAt(entry);
    }
    return !full;
  }

  private void stopAt(Entry last) {
    if (isReached(placeOf(last))) {
      reached = placeOf(last);
    }
  }

  private boolean consider(Entry entry) {
    boolean fits = filter.matches(entry) && ID_ORDER.compare(placeOf(entry), browse.getAfter()) > 0;
    if (fits) {
      found.put(placeOf(entry), entry);
    }
    return fits;
  }

  private Browsed browsed() {
    var page = Browsed.newBuilder().setReached(reached);
    long pageBytes = 0;
    for (var each : found.entrySet()) {
      if (!isReached(each.getKey())) {
        break;
      }
      var id = each.getValue().workflow();
      var status = statuses.get(id);
      page.addWorkflows(
          brief(status != null ? status : read(id, store.get(Table.RECORDS.key(id))))
              .setProgram(each.getValue().value().getProgram()));
      pageBytes += page.getWorkflows(page.getWorkflowsCount() - 1).getSerializedSize();
      if (page.getWorkflowsCount() == limit || pageBytes >= MAX_BYTES) {
        return page.setReached(each.getKey()).build();
      }
    }
    return page.build();
  }

  private Status read(String id, byte @Nullable [] stored) {
    var status = Stored.parse(WorkflowRecord.parser(), stored).getStatus();
    statuses.put(id, status);
    bytes += stored == null ? 0 : stored.length;
    return status;
  }

  private boolean isReached(String place) {
    return reached.isEmpty() || ID_ORDER.compare(place, reached) <= 0;
  }

  private String placeOf(Entry entry) {
    return placeOf(entry, browse);
  }

  private static Status.Builder brief(Status status) {
    var brief = status.toBuilder();
    if (status.hasEnding()) {
      brief.getEndingBuilder().clearResult().clearDetail();
    }
    return brief;
  }
}
