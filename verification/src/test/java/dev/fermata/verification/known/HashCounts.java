package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The workflow of {@link OpenCheckpointBugsTest}. */
final class HashCounts {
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
}
