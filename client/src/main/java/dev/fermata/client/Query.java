package dev.fermata.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Is;
import dev.fermata.api.Pattern;
import dev.fermata.client.json.JsonValues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tuples to read.
 *
 * @param channel the channel's name
 * @param key null for every key of the channel
 * @param match an object with the fields that must be equal; null for every tuple
 * @param namespace the channel's; null for the client's own
 * @param conditions the tests that fields must pass
 * @param order a field's name, with a minus sign before it for a descending order; null for none
 */
public record Query(
    String channel,
    @Nullable String key,
    @Nullable Object match,
    @Nullable String namespace,
    List<Pattern.Condition> conditions,
    @Nullable String order) {

  /** Copies the conditions. */
  public Query {
    conditions = List.copyOf(conditions);
  }

  /** A query without conditions, in no order. */
  public Query(
      String channel, @Nullable String key, @Nullable Object match, @Nullable String namespace) {
    this(channel, key, match, namespace, List.of(), null);
  }

  /** A query of the client's own namespace. */
  public Query(String channel, @Nullable String key, @Nullable Object match) {
    this(channel, key, match, null);
  }

  /** Every tuple under every key of the channels with this name. */
  public static Query of(String channel) {
    return new Query(channel, null, null);
  }

  /** Every tuple of one channel. */
  public static Query of(String channel, String key) {
    return new Query(
        channel, Objects.requireNonNull(key, "A null key would match all keys."), null);
  }

  /** Every tuple under every key of the channels that a program declares. */
  public static Query of(Channels<?> channels) {
    return of(channels.name()).in(channels.namespace().orElse(null));
  }

  /** Every tuple of one channel that a program declares. */
  public static Query of(Channel<?> channel) {
    return of(channel.name(), channel.key()).in(channel.namespace().orElse(null));
  }

  /** Only the tuples whose fields equal those of this map or record. */
  public Query matching(Object match) {
    Objects.requireNonNull(match, "A null match would match all tuples.");
    if (match instanceof Map<?, ?> map && map.values().stream().anyMatch(Is.class::isInstance)) {
      throw new IllegalArgumentException("A match only compares for equality. Use where().");
    }
    return new Query(channel, key, match, namespace, conditions, order);
  }

  /**
   * Only the tuples whose field equals {@code value}, or passes it if that is an {@link Is}.
   *
   * @param field its name in the JSON. A nested one is written {@code "address.city"}
   */
  public Query where(String field, @Nullable Object value) {
    var more = new ArrayList<>(conditions);
    more.add(new Pattern.Condition(field, value instanceof Is test ? test : new Is.Equal(value)));
    return new Query(channel, key, match, namespace, more, order);
  }

  /** The same rows by this field, the lowest value first. */
  public Query ascending(String field) {
    return new Query(channel, key, match, namespace, conditions, field);
  }

  /** The same rows by this field, the highest value first. */
  public Query descending(String field) {
    return new Query(channel, key, match, namespace, conditions, "-" + field);
  }

  /**
   * The same in another namespace, which must have granted the channel. Null is the client's own.
   */
  public Query in(@Nullable String namespace) {
    return new Query(channel, key, match, namespace, conditions, order);
  }

  /**
   * Moves the objects in the match to conditions. A node refuses a match whose object has only
   * fields such as {@code atLeast}, and a record may well have those.
   */
  Query literally() {
    if (match == null || !(JsonValues.toJson(match) instanceof ObjectNode fields)) {
      return this;
    }
    var plain = fields.objectNode();
    var query = this;
    for (var field : fields.properties()) {
      if (field.getValue().isObject() && field.getKey().matches("[^.]{1,1024}")) {
        query = query.where(field.getKey(), field.getValue());
      } else {
        plain.set(field.getKey(), field.getValue());
      }
    }
    return query.matching(plain);
  }

  /** Leaves out what is null. */
  Map<String, @Nullable Object> body() {
    if (match instanceof Record) {
      return literally().body();
    }
    var body = new LinkedHashMap<String, @Nullable Object>();
    body.put("channel", channel);
    body.put("key", key);
    body.put("match", match);
    body.put("namespace", namespace);
    body.put("where", conditions.isEmpty() ? null : where());
    body.put("order", order);
    body.values().removeIf(Objects::isNull);
    return body;
  }

  private ObjectNode where() {
    var where = JsonNodeFactory.instance.objectNode();
    for (var condition : conditions) {
      var tests = where.withObjectProperty(condition.field());
      if (condition.test() instanceof Is.Equal equal) {
        add(tests, "equal", equal.value(), condition.field());
      } else if (condition.test() instanceof Is.Within range) {
        if (range.low() != null) {
          add(tests, range.lowExcluded() ? "above" : "atLeast", range.low(), condition.field());
        }
        if (range.high() != null) {
          add(tests, range.highExcluded() ? "below" : "atMost", range.high(), condition.field());
        }
      }
    }
    return where;
  }

  private static void add(ObjectNode tests, String test, @Nullable Object value, String field) {
    if (tests.has(test)) {
      throw new IllegalArgumentException("A query has '%s' twice for %s.".formatted(test, field));
    } else if (!test.equals("equal") && (value instanceof Enum<?> || value instanceof Duration)) {
      throw new IllegalArgumentException(
          "A node would compare %s as text, and not as Java does. So it cannot bound %s."
              .formatted(value, field));
    }
    tests.set(test, JsonValues.toJson(value));
  }
}
