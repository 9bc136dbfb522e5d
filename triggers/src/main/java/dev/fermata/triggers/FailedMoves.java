package dev.fermata.triggers;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.WorkflowTimings;
import dev.fermata.core.schema.Row;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The tuples that one trigger has failed to remove, for example because their destination cannot
 * hold more copies. The trigger skips each for a minute, so that the tuples behind it go on.
 */
final class FailedMoves {
  private static final int MAX_TUPLES = 1_024;

  private final Loop loop;

  /** When each tuple may be tried again, by its digest. The earliest comes first. */
  private final SequencedMap<String, Long> retryAt = new LinkedHashMap<>();

  /** The latest failure, until a round has stored it in the trigger's state. */
  @Nullable String unreported;

  FailedMoves(Loop loop) {
    this.loop = loop;
  }

  void skip(String digest) {
    retryAt.putLast(digest, loop.millis() + WorkflowTimings.FAILED_MOVE_MILLIS);
    if (retryAt.size() > MAX_TUPLES) {
      retryAt.pollFirstEntry();
    }
  }

  void add(Row row, String why) {
    skip(TupleSource.digest(row));
    unreported = "a tuple of key '%s' could not be removed: %s".formatted(row.getKey(), why);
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
