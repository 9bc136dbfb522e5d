package dev.fermata.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Takes and puts that happen together or not at all. Tuples are whatever Jackson can write. */
public final class Transaction {
  private final List<Map<String, Object>> takes = new ArrayList<>();
  private final List<Map<String, Object>> puts = new ArrayList<>();

  public Transaction take(String channel, String key, Object match, long count) {
    takes.add(Map.of("channel", channel, "key", key, "match", match, "count", count));
    return this;
  }

  public Transaction put(String channel, String key, Object tuple, long count) {
    puts.add(Map.of("channel", channel, "key", key, "tuple", tuple, "count", count));
    return this;
  }

  Object body() {
    return Map.of("take", takes, "put", puts);
  }
}
