package dev.fermata.api;

import java.util.Optional;

/**
 * All the channels of the space that have one name: one for each key.
 *
 * <pre>{@code
 * static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
 * }</pre>
 *
 * @param namespace empty for that of whoever uses them
 * @param isStock see {@link #asStock}
 */
public record Channels<T extends Record>(
    String name, Class<T> type, Optional<String> namespace, boolean isStock) {
  /** Channels that are not declared as stock. */
  public Channels(String name, Class<T> type, Optional<String> namespace) {
    this(name, type, namespace, false);
  }

  /** Channels of the namespace that uses them. */
  public Channels(String name, Class<T> type) {
    this(name, type, Optional.empty());
  }

  /** The channels with this name, whose tuples are records of this type. */
  public static <T extends Record> Channels<T> named(String name, Class<T> type) {
    return new Channels<>(name, type);
  }

  /**
   * The channels of this name in another namespace. A workflow that uses them without a grant is
   * paused as {@code forbidden}.
   */
  public Channels<T> in(String namespace) {
    return new Channels<>(name, type, Optional.of(namespace), isStock);
  }

  /**
   * The same channels, declared as stock. Their tuples are goods, seats, money or jobs, and nobody
   * puts one in order to answer a workflow.
   *
   * <pre>{@code
   * static final Channels<Seat> SEATS = Channels.named("seats", Seat.class).asStock();
   * }</pre>
   *
   * <p>Without this, a tuple that is put after a workflow has said something counts as a reply to
   * it, and a conflict that would change what was agreed pauses the workflow. Never declare a
   * channel of approvals or other answers as stock.
   */
  public Channels<T> asStock() {
    return new Channels<>(name, type, namespace, true);
  }

  /** The key alone picks the shard, so channels that share a key commit together most cheaply. */
  public Channel<T> at(String key) {
    return new Channel<>(name, key, type, true, namespace, isStock);
  }

  /** The tuples under all keys, to look one up by a field or to list the first in an order. */
  public EveryKey<T> everyKey() {
    return new EveryKey<>(at(""), Optional.empty(), false);
  }

  /** Leaves out the class, whose hash code differs between JVMs. */
  @Override
  public int hashCode() {
    return name.hashCode();
  }

  /** Has a namespace only if one was named. */
  @Override
  public String toString() {
    return "Channels[name="
        + name
        + ", type="
        + type
        + namespace.map(", namespace="::concat).orElse("")
        + "]";
  }
}
