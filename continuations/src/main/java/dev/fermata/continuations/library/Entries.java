package dev.fermata.continuations.library;

import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;

/** A map's entry set, whose entries know their map and so still write through after a restore. */
public final class Entries<K, V> extends AbstractSet<Map.Entry<K, V>> implements View {
  private final Map<K, V> map;

  Entries(Map<K, V> map) {
    this.map = map;
  }

  @Override
  public Object viewed() {
    return map;
  }

  @Override
  public int size() {
    return map.size();
  }

  @Override
  public boolean contains(Object entry) {
    return map.entrySet().contains(entry);
  }

  @Override
  public Iterator<Map.Entry<K, V>> iterator() {
    var entries = map.entrySet().iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return entries.hasNext();
      }

      @Override
      public Map.Entry<K, V> next() {
        var entry = entries.next();
        return new Live<>(map, entry.getKey(), entry.getValue());
      }

      @Override
      public void remove() {
        entries.remove();
      }
    };
  }

  /**
   * An entry that reads and writes through to its map. If the key is removed, it keeps the last
   * value.
   */
  public static final class Live<K, V> implements Map.Entry<K, V>, View {
    private final Map<K, V> map;
    private final K key;
    private V lastSeen;

    private Live(Map<K, V> map, K key, V value) {
      this.map = map;
      this.key = key;
      lastSeen = value;
    }

    @Override
    public Object viewed() {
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
}
