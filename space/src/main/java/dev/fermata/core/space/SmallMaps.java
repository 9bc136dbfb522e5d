package dev.fermata.core.space;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Grows maps that begin as {@code Map.of()}, and keep their order. Most have one entry, for which
 * they need no table and no hash of a long tuple.
 */
final class SmallMaps {
  private SmallMaps() {}

  /** Returns the map with this entry. The given map must not be used afterwards. */
  static <K, V> Map<K, V> with(Map<K, V> map, K key, V value) {
    if (map.isEmpty() || (map.size() == 1 && map.containsKey(key))) {
      return Collections.singletonMap(key, value);
    }
    var larger = map.size() == 1 ? new LinkedHashMap<>(map) : map;
    larger.put(key, value);
    return larger;
  }
}
