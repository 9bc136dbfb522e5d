package dev.fermata.core.space.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.admission.Budgets;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.space.Space;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.RowId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of an ordered read. While it has no index, it goes through all pages of the same
 * snapshot in no order, and keeps the rows that come first. So no answer depends on an index.
 */
final class SortedPageBuilder {
  private final Space space;
  private final Read read;
  private final Budgets budgets;
  private final Map<Long, Position> decisions;
  private final Runnable wantsIndex;
  private final Ordering ordering;
  private final RowId from;
  private final int maxRows;
  private final PageBuilder indexed;
  private final NavigableMap<RowId, Row> first = new TreeMap<>();
  private @Nullable PageBuilder scan;
  private ByteString scannedTo = ByteString.EMPTY;
  private long bytes;

  /** The first row that was found and left out, if any. */
  private @Nullable RowId end;

  SortedPageBuilder(
      Space space, Read read, Budgets budgets, Map<Long, Position> decisions, Runnable wantsIndex) {
    this.space = space;
    this.read = read;
    this.budgets = budgets;
    this.decisions = decisions;
    this.wantsIndex = wantsIndex;
    this.ordering = requireNonNull(Ordering.of(read.getQuery().getPattern()));
    this.indexed = new PageBuilder(space, read, budgets, decisions);
    this.from = indexed.from();
    // A merge asks for a share of its page, and would make this scan again for the rest.
    this.maxRows =
        Math.max(read.getLimit(), read.getQuery().getEveryKey() ? budgets.sliceTuples() : 1);
  }

  /** See {@link PageBuilder#advance}. */
  @Nullable Page advance() {
    var query = read.getQuery();
    if (space.channels.sorted.canList(query)) {
      return indexed.advance();
    }
    if (scan == null) {
      var unordered = read.toBuilder().setLimit(budgets.sliceTuples()).setAfter(scannedTo);
      unordered.getQueryBuilder().setPattern(Ordering.without(query.getPattern()));
      scan = new PageBuilder(space, unordered.build(), budgets, decisions);
    }
    var page = scan.advance();
    if (page == null || page.getExpired()) {
      return page;
    }
    if (scannedTo.isEmpty() && !(query.getEveryKey() && page.getNext().isEmpty())) {
      wantsIndex.run();
    }
    page.getRowsList().forEach(this::consider);
    scan = null;
    scannedTo = page.getNext();
    if (!scannedTo.isEmpty()) {
      return null;
    }
    var sorted = Page.newBuilder().addAllRows(first.values());
    return (end == null ? sorted : sorted.setNext(end.cursor())).build();
  }

  private void consider(Row row) {
    var id = ordering.rowOf(row.getKeyBytes(), row.getTuple());
    if (id.isBefore(from) || (end != null && !id.isBefore(end))) {
      return;
    }
    first.put(id, row);
    bytes += row.getSerializedSize();
    while (first.size() > 1 && (first.size() > maxRows || bytes > budgets.sliceBytes())) {
      var last = first.pollLastEntry();
      bytes -= last.getValue().getSerializedSize();
      end = last.getKey();
    }
  }
}
