package dev.fermata.api;

import java.util.List;

/** Branches that were forked together. */
public interface Forks<T> {
  /**
   * Waits for them all, and returns their results in the order of their items. As soon as one
   * fails, cancels the others and throws what it threw.
   */
  @Waits
  List<T> join();

  /**
   * Waits until {@code enough} have succeeded, cancels the others, and returns those results in the
   * order in which they came. Failures are passed over, so the list is shorter if too few succeed.
   */
  @Waits
  List<T> first(int enough);

  /** {@linkplain Fork#cancel Cancels} each of them. */
  void cancel();
}
