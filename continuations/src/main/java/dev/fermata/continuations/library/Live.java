package dev.fermata.continuations.library;

import java.util.Map;
import java.util.Objects;

/**
 * A map's entry that can be saved. It reads and writes through to its map by its key, and keeps its
 * last value while that key is absent.
 *
 * <p>It must not hold the JDK's own entry. A hash table replaces those at moments that depend on
 * its capacity and on identity hashes, which differ between runs.
 */
public final class Live<K, V> implements Map.Entry<K, V>, View {
  private final K key;
  private V lastSeen;
  private Map<K, V> map;

  public Live(Map<K, V> map, K key, V value) {
    this.map = map;
    this.key = key;
    lastSeen = value;
  }

  /** For a copy, once it is known that the map is copied too. */
  public void attach(Map<K, V> copied) {
    map = copied;
  }

  @Override
  public Map<K, V> viewed() {
    return map;
  }

  @Override
  public K getKey() {
    return key;
  }

  @Override
  public V getValue() {
    return map.getOrDefault(key, lastSeen);
  }

  @Override
  public V setValue(V value) {
    V old = getValue();
    map.replace(key, value);
    lastSeen = value;
    return old;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Map.Entry<?, ?> entry
        && Objects.equals(key, entry.getKey())
        && Objects.equals(getValue(), entry.getValue());
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key) ^ Objects.hashCode(getValue());
  }

  @Override
  public String toString() {
    return key + "=" + getValue();
  }
}
