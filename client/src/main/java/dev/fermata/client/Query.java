package dev.fermata.client;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import java.util.LinkedHashMap;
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
 */
public record Query(
    String channel, @Nullable String key, @Nullable Object match, @Nullable String namespace) {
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
    return new Query(channel, key, null);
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
    return new Query(channel, key, match, namespace);
  }

  /**
   * The same in another namespace, which must have granted the channel. Null is the client's own.
   */
  public Query in(@Nullable String namespace) {
    return new Query(channel, key, match, namespace);
  }

  /** Leaves out what is null. */
  Map<String, @Nullable Object> body() {
    var body = new LinkedHashMap<String, @Nullable Object>();
    body.put("channel", channel);
    body.put("key", key);
    body.put("match", match);
    body.put("namespace", namespace);
    body.values().removeIf(Objects::isNull);
    return body;
  }
}
