package dev.fermata.node.process;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The meters for each value of a label. A program may compute such values, so all that come after
 * the first few share one.
 */
final class BoundedLabels<M> {
  private static final String OTHERS = "(others)";

  private final int most;
  private final Function<String, M> register;
  private final Map<String, M> meters = new ConcurrentHashMap<>();

  BoundedLabels(int most, Function<String, M> register) {
    this.most = most;
    this.register = register;
  }

  M of(String name) {
    var known = meters.get(name);
    return known != null ? known : meters.computeIfAbsent(labelOf(name), register);
  }

  String labelOf(String name) {
    return meters.containsKey(name) || meters.size() < most ? name : OTHERS;
  }
}
