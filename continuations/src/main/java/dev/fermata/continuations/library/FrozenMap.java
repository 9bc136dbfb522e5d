package dev.fermata.continuations.library;

import static java.util.Objects.requireNonNull;

import java.util.AbstractMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A program's {@code Map.of}, in insertion order. The JDK's order differs in each JVM. */
public final class FrozenMap<K, V> extends AbstractMap<K, V> {
  private final Map<K, V> mappings = new LinkedHashMap<>();

  public FrozenMap(Map<? extends K, ? extends V> source) {
    source.forEach((key, value) -> mappings.put(requireNonNull(key), requireNonNull(value)));
  }

  public static Map<Object, Object> of(Object[] keysAndValues) {
    var map = new FrozenMap<>(Map.of());
    for (int i = 0; i < keysAndValues.length; i += 2) {
      Object key = requireNonNull(keysAndValues[i]);
      if (map.mappings.put(key, requireNonNull(keysAndValues[i + 1])) != null) {
        throw new IllegalArgumentException("duplicate key: " + Text.valueOf(key));
      }
    }
    return map;
  }

  /** The map behind this one, for a restore to fill. */
  public Map<K, V> backing() {
    return mappings;
  }

  @Override
  public boolean containsKey(Object key) {
    return mappings.containsKey(key);
  }

  @Override
  public @Nullable V get(Object key) {
    return mappings.get(key);
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return Collections.unmodifiableMap(mappings).entrySet();
  }
}
