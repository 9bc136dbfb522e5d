package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Channel;
import dev.fermata.client.json.EqualRecords;
import dev.fermata.client.json.OutlineWriter;
import dev.fermata.client.json.Spellings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes and puts that happen together or not at all. A tuple is a record, a map, or anything else
 * that {@link dev.fermata.client.json.JsonValues} writes as an object.
 */
public final class Transaction {
  private final List<Map<String, Object>> takes = new ArrayList<>();
  private final List<Map<String, Object>> puts = new ArrayList<>();

  /** The indexes of the takes that each outline describes. */
  private final Map<JsonNode, List<Integer>> takesByOutline = new LinkedHashMap<>();

  /** The takes of records that a node finds in any spelling. */
  private final List<MissCheck.Take> typedTakes = new ArrayList<>();

  private final List<MissCheck.PlainTake> plainTakes = new ArrayList<>();

  /** A transaction that does nothing yet. */
  public Transaction() {}

  /**
   * Adds a take of so many copies. The transaction aborts as {@code no-match} if there are fewer,
   * and as {@code reserved} if workflows have reserved too many of them.
   *
   * @param match the fields that must be equal; an empty map matches any tuple
   */
  public Transaction take(String channel, String key, Object match, long count) {
    return take(null, channel, key, match, count);
  }

  /** The same from a channel that another namespace has granted. Null is the client's own. */
  public Transaction take(
      @Nullable String namespace, String channel, String key, Object match, long count) {
    var query = Query.of(channel, key).matching(match).in(namespace);
    plainTakes.add(new MissCheck.PlainTake(query, false, count));
    return addTake(namespace, channel, key, match, count);
  }

  private Transaction addTake(
      @Nullable String namespace, String channel, String key, Object match, long count) {
    takes.add(
        in(namespace, Map.of("channel", channel, "key", key, "match", match, "count", count)));
    return this;
  }

  /**
   * Adds a take of so many copies of one tuple, from a channel that a program declares. It finds
   * any tuple that is read as an equal record, however that is spelled. A record that {@link
   * Client#read(Channel)} has returned from there may take only the spelling that it was read from.
   * Only such a record finds a tuple that its constructor has changed. With any other, {@link
   * Client#transact} throws.
   */
  public <T extends Record> Transaction take(Channel<T> channel, T tuple, long count) {
    var stored = Spellings.storedFormOf(channel, tuple);
    boolean isUnit = tuple.getClass().getRecordComponents().length == 0;
    if (stored == null && !isUnit) {
      typedTakes.add(new MissCheck.Take(Query.of(channel), tuple, count));
      OutlineWriter.typesFor(tuple)
          .map(types -> takesByOutline.computeIfAbsent(types, any -> new ArrayList<>()))
          .ifPresent(described -> described.add(takes.size()));
      return addTake(channel.namespace().orElse(null), channel.name(), channel.key(), tuple, count);
    }
    Object exactly = stored == null ? tuple : stored;
    plainTakes.add(new MissCheck.PlainTake(Query.of(channel).matching(exactly), true, count));
    takes.add(
        in(
            channel.namespace().orElse(null),
            Map.of(
                "channel",
                channel.name(),
                "key",
                channel.key(),
                "exactly",
                exactly,
                "count",
                count)));
    return this;
  }

  /** Adds a put of so many copies of a tuple. */
  public Transaction put(String channel, String key, Object tuple, long count) {
    return put(null, channel, key, tuple, count);
  }

  /** The same on a channel that another namespace has granted. Null is the client's own. */
  public Transaction put(
      @Nullable String namespace, String channel, String key, Object tuple, long count) {
    puts.add(in(namespace, Map.of("channel", channel, "key", key, "tuple", tuple, "count", count)));
    return this;
  }

  /**
   * Adds a put of so many copies of a tuple, on a channel that a program declares. A record that
   * was read from there keeps the spelling by which it is taken.
   */
  public <T extends Record> Transaction put(Channel<T> channel, T tuple, long count) {
    var stored = Spellings.storedFormOf(channel, tuple);
    return put(
        channel.namespace().orElse(null),
        channel.name(),
        channel.key(),
        stored == null ? tuple : stored,
        count);
  }

  private static Map<String, Object> in(@Nullable String namespace, Map<String, Object> operation) {
    if (namespace == null) {
      return operation;
    }
    var named = new LinkedHashMap<>(operation);
    named.put("namespace", namespace);
    return named;
  }

  Object body() {
    return Map.of("take", takes, "put", puts);
  }

  /** Null if a node misses no tuple that it wants. */
  @Nullable MissCheck missCheck(String id) {
    boolean mayMiss =
        typedTakes.stream().anyMatch(it -> EqualRecords.mayBeStoredOtherwise(it.record()));
    return mayMiss ? new MissCheck(id, typedTakes, plainTakes) : null;
  }

  boolean hasOutlines() {
    return !takesByOutline.isEmpty();
  }

  /** A node counts this and {@link #body} as the same transaction. */
  Object bodyWithOutlines() {
    var outlines = new ArrayList<Map<String, Object>>();
    takesByOutline.forEach((types, which) -> outlines.add(Map.of("takes", which, "types", types)));
    return Map.of("take", takes, "put", puts, "outlines", outlines);
  }
}
