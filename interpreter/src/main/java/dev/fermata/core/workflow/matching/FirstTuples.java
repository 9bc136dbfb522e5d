package dev.fermata.core.workflow.matching;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first tuples of an ordered pattern. That is a read of all tuples up to the last one
 * found, and it claims what such a read would: each of them, and that there is no other. So a new
 * tuple is a conflict only if it would have been among them, as with a database's range lock.
 */
final class FirstTuples {
  private final Want want;
  private final Ordering ordering;

  FirstTuples(Want want) {
    this.want = want;
    this.ordering = requireNonNull(Ordering.of(want.pattern()));
  }

  /**
   * Merges the staged changes into the committed rows. Returns null if it needs more of those.
   *
   * @param unread the first row that was not fetched, or null if all were
   */
  @Nullable Candidates among(
      List<Row> committed, @Nullable RowId unread, Deltas staged, Predicate<ByteString> fits) {
    var rows = new TreeMap<RowId, Row>();
    var matches = Patterns.matcher(want.pattern());
    staged.forEachIn(
        want.channel(),
        (tuple, _) -> {
          if (matches.test(tuple)) {
            rows.put(rowOf(tuple), Row.newBuilder().setTuple(tuple).build());
          }
        });
    committed.forEach(row -> rows.put(rowOf(row.getTuple()), row));

    var found = new Candidates();
    for (var each : (unread == null ? rows : rows.headMap(unread)).entrySet()) {
      var row = each.getValue();
      long left = row.getCount() + staged.of(want.channel(), row.getTuple());
      if (row.getCount() > 0 && left > 0 && !fits.test(row.getTuple())) {
        found.passOver(row.getTuple(), left);
      } else {
        found.add(row.getTuple(), left);
      }
      if (found.counts().size() == want.copies()) {
        found.scope = Ordering.upTo(want.pattern(), each.getKey());
        return found;
      }
    }
    return unread == null ? found : null;
  }

  /** Sorts tuples as the program reads them. */
  List<ByteString> sorted(Collection<ByteString> tuples, Fit.@Nullable Filter filter) {
    record Placed(RowId row, ByteString tuple) {}
    return tuples.stream()
        .map(tuple -> new Placed(rowAsRead(tuple, filter), tuple))
        .sorted(Comparator.comparing(Placed::row))
        .map(Placed::tuple)
        .toList();
  }

  /** Whether a finding was made in this order, which another program's record may have changed. */
  boolean explains(Finding finding, Fit.@Nullable Filter filter) {
    var picked = finding.getPicksList().stream().map(SeenCopies::getTuple).toList();
    for (var ceiling : finding.getCeilingsList()) {
      var bounded = Ordering.of(ceiling.getScope());
      if (bounded != null
          && !(bounded.unbounded().equals(ordering.unbounded())
              && Ordering.without(ceiling.getScope()).equals(Ordering.without(want.pattern())))) {
        return false;
      }
    }
    return picked.equals(sorted(picked, filter));
  }

  private RowId rowAsRead(ByteString tuple, Fit.@Nullable Filter filter) {
    var stored = rowOf(tuple);
    return filter == null
        ? stored
        : new RowId(rowOf(filter.asRead().apply(tuple)).value(), stored.key(), stored.name());
  }

  private RowId rowOf(ByteString tuple) {
    return ordering.rowOf(want.channel().getKeyBytes(), tuple);
  }
}
