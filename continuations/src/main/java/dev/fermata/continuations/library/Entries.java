package dev.fermata.continuations.library;

import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;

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
}
