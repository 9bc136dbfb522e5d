package dev.fermata.triggers;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Row;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The tuples that one trigger cannot serve now, because of a reservation, or because their
 * destination cannot hold more copies. It skips each for a minute, so that those behind it go on.
 *
 * <p>Invariant: none is tried sooner, however many there are. If one has to be forgotten, the next
 * pass over the channel waits for that one's time.
 */
final class SkippedTuples {
  private static final int MAX_TUPLES = 10_000;

  private final Loop loop;

  /**
   * When each tuple may be tried again, by its digest, or for one copy by its series. The earliest
   * comes first.
   */
  private final SequencedMap<String, Long> retryAt = new LinkedHashMap<>();

  private long nextPassAt = Long.MIN_VALUE;

  /** The latest failed move, until a round has stored it in the trigger's state. */
  @Nullable String unreported;

  SkippedTuples(Loop loop) {
    this.loop = loop;
  }

  void add(String digest) {
    retryAt.putLast(digest, loop.millis() + WorkflowTimings.FAILED_MOVE_MILLIS);
    if (retryAt.size() > MAX_TUPLES) {
      nextPassAt = retryAt.pollFirstEntry().getValue();
    }
  }

  void addFailedMove(Row row, String why) {
    add(TupleSource.digest(row));
    unreported = "a tuple of key '%s' could not be removed: %s".formatted(row.getKey(), why);
  }

  boolean holdsUpNextPass() {
    return loop.millis() < nextPassAt;
  }

  boolean contains(Row row) {
    return !retryAt.isEmpty() && contains(TupleSource.digest(row));
  }

  boolean contains(String digest) {
    while (!retryAt.isEmpty() && retryAt.firstEntry().getValue() <= loop.millis()) {
      retryAt.pollFirstEntry();
    }
    return retryAt.containsKey(digest);
  }
}
