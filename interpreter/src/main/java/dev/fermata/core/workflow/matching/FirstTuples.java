package dev.fermata.core.workflow.matching;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first tuples of an ordered pattern. That is a read of all tuples up to the last one
 * found, and it claims what such a read would: each of them, and that there is no other. So a new
 * tuple is a conflict only if it would have been among them, as with a database's range lock.
 */
final class FirstTuples {
  private final Want want;
  private final Fit fit;
  private final Ordering ordering;
  private final ProgramOrder asRead;

  FirstTuples(Want want, Fit fit) {
    this.fit = fit;
    this.asRead = new ProgramOrder(want, fit);
    this.want = want;
    this.ordering = requireNonNull(Ordering.of(want.pattern()));
  }

  /**
   * Merges the staged changes into the committed rows. Returns null if it needs more of those.
   *
   * @param unread the first row that was not fetched, or null if all were
   */
  @Nullable Candidates among(List<Row> committed, @Nullable RowId unread, Deltas staged) {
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
    long inPlace = 0;
    for (var each : (unread == null ? rows : rows.headMap(unread)).entrySet()) {
      var row = each.getValue();
      long left = row.getCount() + staged.of(want.channel(), row.getTuple());
      if (row.getCount() > 0 && left > 0 && !fit.test(0, row.getTuple())) {
        found.passOver(row.getTuple(), left);
      } else if (left > 0) {
        found.add(row.getTuple(), left);
        inPlace += asRead.comesTooEarly(row.getTuple()) ? 0 : 1;
      }
      if (inPlace == want.copies()) {
        found.scope = Ordering.upTo(want.pattern(), each.getKey());
        return found;
      }
    }
    return unread == null ? found : null;
  }

  /** Whether a finding was made in this order, which another program's record may have changed. */
  boolean explains(Finding finding) {
    var picked = finding.getPicksList().stream().map(SeenCopies::getTuple).toList();
    long inPlace = picked.stream().filter(it -> !asRead.comesTooEarly(it)).count();
    for (var ceiling : finding.getCeilingsList()) {
      var bounded = Ordering.of(ceiling.getScope());
      if (bounded != null
          && !(inPlace >= want.copies()
              && bounded.unbounded().equals(ordering.unbounded())
              && Ordering.without(ceiling.getScope()).equals(Ordering.without(want.pattern())))) {
        return false;
      }
    }
    return picked.equals(asRead.sorted(picked));
  }

  private RowId rowOf(ByteString tuple) {
    return ordering.rowOf(want.channel().getKeyBytes(), tuple);
  }
}
