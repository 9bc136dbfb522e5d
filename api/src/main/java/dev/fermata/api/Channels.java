package dev.fermata.api;

/**
 * All the channels of the space that have one name: one for each key.
 *
 * <pre>{@code
 * static final Channels<Order> ORDERS = Channels.named("orders", Order.class);
 * }</pre>
 */
public record Channels<T extends Record>(String name, Class<T> type) {
  /** The channels with this name, whose tuples are records of this type. */
  public static <T extends Record> Channels<T> named(String name, Class<T> type) {
    return new Channels<>(name, type);
  }

  /** The key alone picks the shard, so channels that share a key commit together most cheaply. */
  public Channel<T> at(String key) {
    return new Channel<>(name, key, type, true);
  }

  /** Leaves out the class, whose hash code differs between JVMs. */
  @Override
  public int hashCode() {
    return name.hashCode();
  }
}
