package dev.fermata.core.sandbox;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The workflows that were blocking a lane when some node died. They run only in a sandbox. All
 * lanes of a process share this set.
 */
public final class CrashSuspects {
  private static final int MAX_SUSPECTS = 256;

  private final SequencedSet<String> oldestFirst = new LinkedHashSet<>();
  private volatile Set<String> snapshot = Set.of();

  /** Adds a workflow, and returns whether it was new. */
  public synchronized boolean add(String workflow) {
    boolean added = oldestFirst.add(workflow);
    if (oldestFirst.size() > MAX_SUSPECTS) {
      oldestFirst.removeFirst();
    }
    snapshot = Set.copyOf(oldestFirst);
    return added;
  }

  boolean contains(String workflow) {
    return snapshot.contains(workflow);
  }
}
