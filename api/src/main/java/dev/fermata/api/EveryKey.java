package dev.fermata.api;

import java.util.Optional;
import java.util.function.Function;

/**
 * Selects tuples under all keys of one channel name, for {@link Flow#peekFirst} and {@link
 * Flow#readFirst(EveryKey, int)}. Get one from {@link Channels#everyKey}.
 *
 * <pre>{@code
 * ORDERS.everyKey().where(Order::supplier, "s1").descending(Order::placed)
 * }</pre>
 *
 * <p>Tuples with equal values, and all tuples if there is no order, are in the order of their keys.
 *
 * @param pattern the key of its channel is ignored
 * @param order the field by which the tuples are sorted, as for {@link Ordered}
 */
public record EveryKey<T extends Record>(
    Pattern<T> pattern, Optional<String> order, boolean isDescending) {
  /** See {@link Pattern#where(Function, Object)}. */
  public EveryKey<T> where(Function<T, ?> field, Object value) {
    return new EveryKey<>(pattern.where(field, value), order, isDescending);
  }

  /** See {@link Pattern#where(String, Object)}. */
  public EveryKey<T> where(String field, Object value) {
    return new EveryKey<>(pattern.where(field, value), order, isDescending);
  }

  /** These tuples by a field, the lowest value first. */
  public EveryKey<T> ascending(Function<T, ?> field) {
    return ascending(pattern.ascending(field).field());
  }

  /** The same, for a field given by name. */
  public EveryKey<T> ascending(String field) {
    return new EveryKey<>(pattern, Optional.of(field), false);
  }

  /** These tuples by a field, the highest value first. */
  public EveryKey<T> descending(Function<T, ?> field) {
    return descending(pattern.descending(field).field());
  }

  /** The same, for a field given by name. */
  public EveryKey<T> descending(String field) {
    return new EveryKey<>(pattern, Optional.of(field), true);
  }
}
