package dev.fermata.api;

import java.util.List;

/**
 * A multiset of tuples. As a pattern, it matches any of them. Get one from {@link Channels#at} or
 * {@link Flow#privateChannel}.
 *
 * @param shared whether it is part of the space, rather than private to one workflow
 */
public record Channel<T extends Record>(String name, String key, Class<T> type, boolean shared)
    implements Pattern<T> {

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
}
