package dev.fermata.continuations.library;

import static java.util.Objects.requireNonNull;

import java.util.AbstractMap.SimpleEntry;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map's entry that can be saved. It reads and writes through the map's own entry, its <em>node
 * </em>, so it keeps its last value once it has been removed, as the JDK's do. It also knows its
 * map, so that a restore can find the node again.
 */
public final class Live<K, V> implements Map.Entry<K, V>, View {
  private static final Class<?> TREE_NODE = classOfAnEntry(new TreeMap<>(Map.of(0, 0)));
  private static final Class<?> WRAPPER = classOfAnEntry(Collections.unmodifiableMap(Map.of(0, 0)));
  private static final JdkField WRAPPED = new JdkField(WRAPPER, "e");

  // Checkpoints of format 11 and earlier hold these three fields, by their order of name.
  private final K key;
  private V lastSeen;
  private Map<K, V> map;

  /** Null if the entry goes by its key, as those of an {@code EnumMap} do. */
  private transient Map.@Nullable Entry<K, V> node;

  private transient boolean readOnly;

  public Live(K key, V lastSeen, boolean readOnly, Map<K, V> map, Map.@Nullable Entry<K, V> node) {
    this.key = key;
    this.lastSeen = lastSeen;
    this.readOnly = readOnly;
    this.map = map;
    this.node = node;
  }

  static <K, V> Live<K, V> of(Map<K, V> map, Map.Entry<K, V> entry) {
    return of(map, entry, entry.getClass() == WRAPPER);
  }

  static <K, V> Live<K, V> of(Map<K, V> map, Map.Entry<K, V> entry, boolean readOnly) {
    var node = Views.originOf(map) instanceof EnumMap ? null : unwrapped(entry);
    return new Live<>(entry.getKey(), entry.getValue(), readOnly, map, node);
  }

  /** Returns the entry behind that of an unmodifiable map, or any other entry as it is. */
  @SuppressWarnings("unchecked")
  private static <K, V> Map.Entry<K, V> unwrapped(Map.Entry<K, V> entry) {
    return entry.getClass() == WRAPPER
        ? unwrapped((Map.Entry<K, V>) requireNonNull(WRAPPED.get(entry)))
        : entry;
  }

  private static Class<?> classOfAnEntry(Map<?, ?> map) {
    return map.entrySet().iterator().next().getClass();
  }

  /** Null if the entry goes by its key. */
  public Map.@Nullable Entry<K, V> node() {
    // A tree removes a key by moving the next one into its node.
    if (node != null && node.getClass() == TREE_NODE && node.getKey() != key) {
      return new SimpleEntry<>(key, lastSeen);
    }
    return node;
  }

  public V lastSeen() {
    return lastSeen;
  }

  public boolean isReadOnly() {
    return readOnly;
  }

  /** For a restore or a copy, once the map is whole. */
  public void attach(Map<K, V> whole, Map.Entry<K, V> own) {
    map = whole;
    node = own;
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
    var own = node();
    return own == null ? map.getOrDefault(key, lastSeen) : own.getValue();
  }

  @Override
  public V setValue(V value) {
    if (readOnly) {
      throw new UnsupportedOperationException();
    }
    var own = node();
    V old;
    if (own == null) {
      old = getValue();
      map.replace(key, value);
    } else {
      old = own.setValue(value);
    }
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
