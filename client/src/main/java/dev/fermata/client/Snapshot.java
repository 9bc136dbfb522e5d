package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** What the commits below a position left: a list of rows for each query. */
public record Snapshot(String position, List<List<Row>> results) {
  /** A tuple, and how many copies of it its channel has. */
  public record Row(String key, JsonNode tuple, long count) {}

  /** How many tuples the query with this index matched. */
  public long count(int query) {
    return results.get(query).stream().mapToLong(Row::count).sum();
  }
}
