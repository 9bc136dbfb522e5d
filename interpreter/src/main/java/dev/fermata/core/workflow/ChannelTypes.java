package dev.fermata.core.workflow;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The record types that a workflow has taken and put, by the stored name of the shared channel.
 * {@link CarriedFields} judges by them whether its puts would erase a field.
 */
record ChannelTypes(Map<String, Set<Class<?>>> taken, Map<String, Set<Class<?>>> put) {
  ChannelTypes() {
    this(new LinkedHashMap<>(2), new LinkedHashMap<>(2));
  }

  void takes(String channel, Class<?> type) {
    taken.computeIfAbsent(channel, _ -> new LinkedHashSet<>(2)).add(type);
  }

  void puts(String channel, Class<?> type) {
    put.computeIfAbsent(channel, _ -> new LinkedHashSet<>(2)).add(type);
  }

  Set<Class<?>> takenFrom(String channel) {
    return taken.getOrDefault(channel, Set.of());
  }

  Set<Class<?>> putOn(String channel) {
    return put.getOrDefault(channel, Set.of());
  }
}
