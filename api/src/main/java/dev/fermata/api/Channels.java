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
 */
public record Channels<T extends Record>(String name, Class<T> type, Optional<String> namespace) {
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
    return new Channels<>(name, type, Optional.of(namespace));
  }

  /** The key alone picks the shard, so channels that share a key commit together most cheaply. */
  public Channel<T> at(String key) {
    return new Channel<>(name, key, type, true, namespace);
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
