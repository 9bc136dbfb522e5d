package dev.fermata.client;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import org.jspecify.annotations.Nullable;

/**
 * Tuples to read.
 *
 * @param channel the channel's name
 * @param key null for every key of the channel
 * @param match an object with the fields that must be equal; null for every tuple
 */
public record Query(String channel, @Nullable String key, @Nullable Object match) {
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
    return of(channels.name());
  }

  /** Every tuple of one channel that a program declares. */
  public static Query of(Channel<?> channel) {
    return of(channel.name(), channel.key());
  }

  /** Only the tuples whose fields equal those of this map or record. */
  public Query matching(Object match) {
    return new Query(channel, key, match);
  }
}
