package dev.fermata.verification.resuming;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The workflows of {@link KeyEffectsTest}, and one of {@link UnsavedHistoryTest}. */
final class HashCounts {
  record None() {}

  record Forks(boolean does) {}

  static final class Key {
    int hashes;

    @Override
    public int hashCode() {
      hashes++;
      return 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }
  }

  private HashCounts() {}

  @Workflow
  static int countsHashes(Flow flow, Forks forks) {
    var keys = new HashSet<>(List.of(new Key()));
    return forks.does()
        ? flow.fork(_ -> keys.iterator().next().hashes).join()
        : keys.iterator().next().hashes;
  }

  /** It runs for long enough to have a checkpoint taken. */
  @Workflow
  static int countsHashesForLong(Flow flow, None none) {
    var keys = new HashSet<>(List.of(new Key()));
    var channel = flow.privateChannel(None.class);
    for (int i = 0; i < 1_500; i++) {
      flow.put(channel, none);
      flow.take(channel);
    }
    return keys.iterator().next().hashes;
  }

  static final class Counting implements Comparator<Integer> {
    int calls;

    @Override
    public int compare(Integer a, Integer b) {
      calls++;
      return a.compareTo(b);
    }
  }

  @Workflow
  static String countsComparisons(Flow flow, Forks forks) {
    var order = new Counting();
    var keys = new TreeSet<Integer>(order);
    keys.addAll(List.of(1, 2, 3));
    return forks.does()
        ? flow.fork(_ -> keys + " " + order.calls).join()
        : keys + " " + order.calls;
  }
}
