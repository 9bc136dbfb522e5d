package dev.fermata.client;

import dev.fermata.api.Channel;
import dev.fermata.client.json.Spellings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Takes and puts that happen together or not at all. A tuple is a record, a map, or anything else
 * that {@link dev.fermata.client.json.JsonValues} writes as an object.
 */
public final class Transaction {
  private final List<Map<String, Object>> takes = new ArrayList<>();
  private final List<Map<String, Object>> puts = new ArrayList<>();

  /** A transaction that does nothing yet. */
  public Transaction() {}

  /**
   * Adds a take of so many copies. The transaction aborts as {@code no-match} if there are fewer.
   *
   * @param match the fields that must be equal; an empty map matches any tuple
   */
  public Transaction take(String channel, String key, Object match, long count) {
    takes.add(Map.of("channel", channel, "key", key, "match", match, "count", count));
    return this;
  }

  /**
   * Adds a take of so many copies of one tuple, from a channel that a program declares. A record
   * that {@link Client#read(Channel)} has returned from there finds its tuple, however that is
   * spelled. Any other is compared as the JSON that Java writes for it.
   */
  public <T extends Record> Transaction take(Channel<T> channel, T tuple, long count) {
    var stored = Spellings.storedFormOf(channel, tuple);
    boolean isUnit = tuple.getClass().getRecordComponents().length == 0;
    if (stored == null && !isUnit) {
      return take(channel.name(), channel.key(), tuple, count);
    }
    Object exactly = stored == null ? tuple : stored;
    takes.add(
        Map.of(
            "channel", channel.name(), "key", channel.key(), "exactly", exactly, "count", count));
    return this;
  }

  /** Adds a put of so many copies of a tuple. */
  public Transaction put(String channel, String key, Object tuple, long count) {
    puts.add(Map.of("channel", channel, "key", key, "tuple", tuple, "count", count));
    return this;
  }

  /**
   * Adds a put of so many copies of a tuple, on a channel that a program declares. A record that
   * was read from there keeps the spelling by which it is taken.
   */
  public <T extends Record> Transaction put(Channel<T> channel, T tuple, long count) {
    var stored = Spellings.storedFormOf(channel, tuple);
    return put(channel.name(), channel.key(), stored == null ? tuple : stored, count);
  }

  Object body() {
    return Map.of("take", takes, "put", puts);
  }
}
