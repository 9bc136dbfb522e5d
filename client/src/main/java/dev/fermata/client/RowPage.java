package dev.fermata.client;

import dev.fermata.api.Copies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the rows of a query.
 *
 * @param position the place in the serial order at which all its pages are read
 * @param rows in the query's order, if it has one
 * @param next where the next page begins, or null after the last. It lasts at least 30 s
 */
public record RowPage(String position, List<Snapshot.Row> rows, @Nullable String next) {
  /**
   * The tuples, as records.
   *
   * @throws IllegalArgumentException if one does not fit
   */
  public <T extends Record> List<Copies<T>> tuples(Class<T> type) {
    return new Snapshot(position, List.of(rows)).tuples(0, type);
  }
}
