package dev.fermata.continuations.library;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The {@code ConcurrentHashMap} that a library gets, and may fill while it loads. Its order follows
 * the keys' hashes, so it accepts only keys whose hash is the same in every JVM.
 */
public final class PortableConcurrentMap<K, V> extends ConcurrentHashMap<K, V> {
  private static final long serialVersionUID = 1;

  public PortableConcurrentMap() {}

  public PortableConcurrentMap(int capacity) {
    super(capacity);
  }

  public PortableConcurrentMap(int capacity, float load) {
    super(capacity, load);
  }

  public PortableConcurrentMap(int capacity, float load, int concurrency) {
    super(capacity, load, concurrency);
  }

  public PortableConcurrentMap(Map<? extends K, ? extends V> contents) {
    putAll(contents);
  }

  @Override
  public V put(K key, V value) {
    return super.put(checked(key), value);
  }

  @Override
  public V putIfAbsent(K key, V value) {
    return super.putIfAbsent(checked(key), value);
  }

  @Override
  public void putAll(Map<? extends K, ? extends V> contents) {
    contents.forEach(this::put);
  }

  @Override
  public V computeIfAbsent(K key, Function<? super K, ? extends V> maker) {
    return super.computeIfAbsent(checked(key), maker);
  }

  @Override
  public V compute(K key, BiFunction<? super K, ? super V, ? extends V> maker) {
    return super.compute(checked(key), maker);
  }

  @Override
  public V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> merger) {
    return super.merge(checked(key), value, merger);
  }

  private K checked(K key) {
    if (key.hashCode() != Hashes.of(key)) {
      Traps.halt(
          "a ConcurrentHashMap gets a %s as a key, so its order would differ between machines."
              .formatted(key.getClass().getTypeName()));
    }
    return key;
  }
}
