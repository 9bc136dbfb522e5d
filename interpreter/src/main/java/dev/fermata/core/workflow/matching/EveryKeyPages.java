package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.workflow.matching.PageCache.PageWanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the first tuples under every key of a name, in the snapshot of a {@link PageCache}. */
public final class EveryKeyPages {
  /** The rows of one pattern so far, in its order. */
  private static final class Cursor {
    final List<Row> rows = new ArrayList<>();

    /** Null after the last page. */
    @Nullable ByteString next = ByteString.EMPTY;

    void add(Found page) {
      rows.addAll(page.getRowsList());
      next = page.getNext().isEmpty() ? null : page.getNext();
    }
  }

  private final PageCache pages;
  private final Map<Pattern, Cursor> cursors = new HashMap<>();
  private List<Dates> datesOfPicks = List.of();

  EveryKeyPages(PageCache pages) {
    this.pages = pages;
  }

  /** When the tuples were put that the last match has picked. */
  public List<Dates> datesOfPicks() {
    return datesOfPicks;
  }

  /**
   * Adds the want's first tuples to the finding. Its floors name the malformed tuples among them. A
   * shard cannot compare what a constructor may change, so all that may match is then fetched.
   */
  void pickFirst(Want want, Fit fit, Finding.Builder finding) throws PageWanted {
    var filter = fit.filterOf(0);
    var pattern = filter == null ? want.pattern() : filter.coarse();
    var cursor = cursors.computeIfAbsent(pattern, _ -> new Cursor());
    if (cursor.next != null && (filter != null || cursor.rows.size() < want.copies())) {
      throw askForMore(pattern, cursor, filter == null ? want.copies() : 0);
    }

    var order = new ProgramOrder(want, fit);
    var rows = cursor.rows;
    if (filter != null) {
      rows =
          sorted(rows.stream().filter(it -> filter.passes().test(it.getTuple())).toList(), order);
    }
    var found = new ArrayList<Row>();
    long inPlace = 0;
    for (var row : rows) {
      if (inPlace == want.copies()) {
        break;
      } else if (fit.test(0, row.getTuple())) {
        found.add(row);
        inPlace += filter == null && order.comesTooEarly(row.getTuple()) ? 0 : 1;
      } else {
        finding.addFloors(copiesOf(row));
      }
    }
    if (inPlace < want.copies() && cursor.next != null) {
      throw askForMore(pattern, cursor, cursor.rows.size());
    }
    var picked =
        found.size() == inPlace
            ? found
            : sorted(found, order).stream().limit(want.copies()).toList();
    picked.forEach(row -> finding.addPicks(copiesOf(row)));
    datesOfPicks = picked.stream().map(Dates::of).toList();
    // The ceiling says that the finding also rests on the absence of other tuples.
    finding.setAlternative(1).addCeilings(SeenCopies.getDefaultInstance());
  }

  /**
   * @param rows 0 asks for a full page
   */
  private PageWanted askForMore(Pattern pattern, Cursor cursor, long rows) {
    var find = Find.newBuilder().setPattern(pattern).setEveryKey(true).setCopies(rows);
    return pages.ask(find.setAfter(cursor.next).build(), cursor::add);
  }

  private static List<Row> sorted(List<Row> rows, ProgramOrder order) {
    return ProgramOrder.sorted(rows, row -> order.placeOf(row.getKeyBytes(), row.getTuple()));
  }

  private static SeenCopies.Builder copiesOf(Row row) {
    var copies = SeenCopies.newBuilder().setKey(row.getKey()).setTuple(row.getTuple());
    return copies.setCopies(row.getCount());
  }
}
