package dev.fermata.continuations.library;

import java.util.Map;

/** An entry of a program's own map, as an unmodifiable view of that map shows it. */
public final class ReadOnlyEntry<K, V> implements Map.Entry<K, V> {
  private final Map.Entry<K, V> own;

  ReadOnlyEntry(Map.Entry<K, V> own) {
    this.own = own;
  }

  @Override
  public K getKey() {
    return own.getKey();
  }

  @Override
  public V getValue() {
    return own.getValue();
  }

  @Override
  public V setValue(V value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean equals(Object other) {
    return other == this || own.equals(other);
  }

  @Override
  public int hashCode() {
    return own.hashCode();
  }

  @Override
  public String toString() {
    return getKey() + "=" + getValue();
  }
}
