package dev.fermata.client;

import org.jspecify.annotations.Nullable;

/**
 * Tuples to read.
 *
 * @param key null for every key of the channel
 * @param match an object with the fields that must be equal; null for every tuple
 */
public record Query(String channel, @Nullable String key, @Nullable Object match) {
  public static Query of(String channel) {
    return new Query(channel, null, null);
  }

  public static Query of(String channel, String key) {
    return new Query(channel, key, null);
  }

  public Query matching(Object match) {
    return new Query(channel, key, match);
  }
}
