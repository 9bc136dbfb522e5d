package dev.fermata.core.space.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.space.channel.SortedTuples;
import dev.fermata.core.tuple.Namespace;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the channel name that gives up its indexes across keys, once a shard has no room for a
 * further name. It is the one that was read longest ago, among those that are idle or whose
 * namespace would still have as many as the asker's.
 */
final class IndexedNames {
  private final SortedTuples sorted;
  private final DeadlineQueue deadlines;

  /** Names without an index are forgotten first, so that reading many makes no other look idle. */
  private final Map<String, Long> usedAt = new HashMap<>();

  IndexedNames(SortedTuples sorted, DeadlineQueue deadlines) {
    this.sorted = sorted;
    this.deadlines = deadlines;
  }

  void use(String name) {
    if (usedAt.size() >= 2 * SortedTuples.MAX_NAMES) {
      usedAt.keySet().retainAll(sorted.indexedNames());
    }
    usedAt.put(name, deadlines.millis());
  }

  Optional<String> victimFor(String name) {
    var names = sorted.indexedNames();
    var shares = names.stream().collect(groupingBy(Namespace::of, counting()));
    long own = shares.getOrDefault(Namespace.of(name), 0L);
    long idleSince = deadlines.millis() - ShardTimings.IDLE_INDEX_MILLIS;
    return names.stream()
        .filter(it -> usedAt(it) < idleSince || shares.getOrDefault(Namespace.of(it), 0L) > own + 1)
        .min(Comparator.comparingLong(this::usedAt));
  }

  private long usedAt(String name) {
    return usedAt.getOrDefault(name, Long.MIN_VALUE);
  }
}
