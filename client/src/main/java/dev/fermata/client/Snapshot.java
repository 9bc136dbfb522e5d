package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Copies;
import dev.fermata.client.json.JsonValues;
import java.util.List;

/**
 * What the commits below a position left.
 *
 * @param position the place in the serial order at which it was read
 * @param results a list of rows for each query, in the order of the queries
 */
public record Snapshot(String position, List<List<Row>> results) {
  /**
   * A tuple, and how many copies of it its channel has.
   *
   * @param key the channel's key
   * @param tuple the tuple as JSON. {@link #tuple(Class)} gives it a type
   * @param count at least 1
   */
  public record Row(String key, JsonNode tuple, long count) {
    /**
     * The tuple as a record. Fields that the record does not declare are ignored.
     *
     * @throws IllegalArgumentException if it does not fit
     */
    public <T> T tuple(Class<T> type) {
      return JsonValues.fromJson(tuple, type);
    }
  }

  /** How many tuples the query with this index matched. */
  public long count(int query) {
    return results.get(query).stream().mapToLong(Row::count).sum();
  }

  /**
   * The tuples that the query with this index matched, as records.
   *
   * @throws IllegalArgumentException if one does not fit
   */
  public <T extends Record> List<Copies<T>> tuples(int query, Class<T> type) {
    return results.get(query).stream().map(it -> new Copies<>(it.tuple(type), it.count)).toList();
  }
}
