package dev.fermata.core.space.leader;

import dev.fermata.core.schema.Pattern;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Gives a turn to the patterns that have no room to be watched, and are too costly to count as they
 * arrive. Each gets a slice of its own, and a counter if it needs one.
 *
 * <p>Homes send such patterns again and again, always in the same order. So when too many wait
 * here, the lot decides which are left for the next time, or it would always be the same ones.
 */
final class UnwatchedCounts {
  private static final int MAX_BYTES = 256 << 10;
  private static final int BYTES_BESIDES_A_PATTERN = 256;

  private record Turn(long lot, Pattern pattern, Runnable count) {
    int bytes() {
      return BYTES_BESIDES_A_PATTERN + pattern.getSerializedSize();
    }
  }

  private final Indexer indexer;
  private final DeadlineQueue deadlines;
  private final RandomGenerator random;
  private final NavigableSet<Turn> turns = new TreeSet<>(Comparator.comparingLong(Turn::lot));
  private long bytes;
  private boolean busy;

  UnwatchedCounts(Indexer indexer, DeadlineQueue deadlines, RandomGenerator random) {
    this.indexer = indexer;
    this.deadlines = deadlines;
    this.random = random;
  }

  /** Runs {@code count} in a later task, in which counting the pattern is cheap, or never. */
  void offer(Pattern pattern, Runnable count) {
    var turn = new Turn(random.nextLong(), pattern, count);
    bytes += turns.add(turn) ? turn.bytes() : 0;
    while (bytes > MAX_BYTES && turns.size() > 1) {
      bytes -= turns.removeLast().bytes();
    }
    if (!busy) {
      busy = true;
      deadlines.nextSlice(this::serveNext);
    }
  }

  private void serveNext() {
    busy = !turns.isEmpty();
    if (busy) {
      var turn = turns.removeFirst();
      bytes -= turn.bytes();
      indexer.whenCountable(
          turn.pattern,
          () -> {
            if (indexer.countingCost(turn.pattern).isPresent()) {
              turn.count.run();
            }
            deadlines.nextSlice(this::serveNext);
          });
    }
  }
}
