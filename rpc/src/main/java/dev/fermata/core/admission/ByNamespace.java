package dev.fermata.core.admission;

import dev.fermata.core.tuple.Namespace;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A lane's state for each namespace. Any request may name a new one, so the state of those that are
 * idle is dropped whenever the map has doubled.
 */
final class ByNamespace<T> {
  /** With no more namespaces than this, nothing is ever dropped. */
  static final int ALWAYS_KEPT = 256;

  private final Map<Namespace, T> states = new LinkedHashMap<>();
  private final Supplier<T> fresh;
  private final Predicate<T> isIdle;
  private int sweepAt = ALWAYS_KEPT;

  /** A state that has been dropped must still work for whoever holds it. */
  ByNamespace(Supplier<T> fresh, Predicate<T> isIdle) {
    this.fresh = fresh;
    this.isIdle = isIdle;
  }

  T get(Namespace namespace) {
    var state = states.get(namespace);
    if (state == null) {
      if (states.size() >= sweepAt) {
        states.entrySet().removeIf(it -> !it.getKey().isDefault() && isIdle.test(it.getValue()));
        sweepAt = Math.max(ALWAYS_KEPT, 2 * states.size());
      }
      state = fresh.get();
      states.put(namespace, state);
    }
    return state;
  }
}
