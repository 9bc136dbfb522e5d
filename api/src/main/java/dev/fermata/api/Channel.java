package dev.fermata.api;

import java.util.List;
import java.util.Optional;

/**
 * A multiset of tuples. As a pattern, it matches any of them. Get one from {@link Channels#at} or
 * {@link Flow#privateChannel}.
 *
 * @param shared whether it is part of the space, rather than private to one workflow
 * @param namespace empty for that of whoever uses it. See {@link Channels#in}
 * @param isStock see {@link Channels#asStock}
 */
public record Channel<T extends Record>(
    String name,
    String key,
    Class<T> type,
    boolean shared,
    Optional<String> namespace,
    boolean isStock)
    implements Pattern<T> {
  /** A channel that is not declared as stock. */
  public Channel(
      String name, String key, Class<T> type, boolean shared, Optional<String> namespace) {
    this(name, key, type, shared, namespace, false);
  }

  /** A channel of the namespace that uses it. */
  public Channel(String name, String key, Class<T> type, boolean shared) {
    this(name, key, type, shared, Optional.empty());
  }

  /** Matches the copies of this one tuple. */
  public Pattern<T> exactly(T tuple) {
    return new Exactly<>(this, tuple);
  }

  @Override
  public Channel<T> channel() {
    return this;
  }

  @Override
  public List<Condition> conditions() {
    return List.of();
  }

  /** Leaves out the class, whose hash code differs between JVMs. */
  @Override
  public int hashCode() {
    return 31 * name.hashCode() + key.hashCode();
  }

  /** Has a namespace only if one was named. */
  @Override
  public String toString() {
    return "Channel[name=%s, key=%s, type=%s, shared=%s%s]"
        .formatted(name, key, type, shared, namespace.map(", namespace="::concat).orElse(""));
  }
}
