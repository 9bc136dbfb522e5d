package dev.fermata.core.rpc;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The outside calls, by {@code Fermata-Call}, whose results this node has but their homes have not
 * recorded yet. All lanes of a node share this.
 */
public final class ArrivedAnswers {
  private final Map<String, Integer> holders = new ConcurrentHashMap<>();

  /** {@link #remove} must follow, after the answer's next holder has added it. */
  public void add(String call) {
    holders.merge(call, 1, Integer::sum);
  }

  public void remove(String call) {
    holders.computeIfPresent(call, (_, count) -> count == 1 ? null : count - 1);
  }

  public boolean hasAnyOf(List<String> calls) {
    return calls.stream().anyMatch(holders::containsKey);
  }
}
