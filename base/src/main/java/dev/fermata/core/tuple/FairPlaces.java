package dev.fermata.core.tuple;

import java.util.HashMap;
import java.util.Map;

/**
 * A bound that namespaces share, and that none can use up for the others. While there is room,
 * anyone gets a place. Beyond that, only a namespace that has less than an equal part does. So the
 * n-th adds at most an n-th of the capacity.
 */
public final class FairPlaces {
  private final int capacity;
  private final Map<Namespace, Integer> held = new HashMap<>();
  private int total;

  public FairPlaces(int capacity) {
    this.capacity = capacity;
  }

  public boolean hasRoomFor(Namespace namespace) {
    int own = held.getOrDefault(namespace, 0);
    return total < capacity || own < capacity / (held.size() + (own == 0 ? 1 : 0));
  }

  public void take(Namespace namespace) {
    total++;
    held.merge(namespace, 1, Integer::sum);
  }

  public void release(Namespace namespace) {
    total--;
    held.computeIfPresent(namespace, (_, own) -> own == 1 ? null : own - 1);
  }
}
