package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tuples that could serve a want, in order of preference, and how many copies each has. */
final class Candidates {
  private final Map<ByteString, Long> counts = new LinkedHashMap<>(2);
  private Map<ByteString, Long> malformed = Map.of();
  private long total;

  /** If a filter chose them: its coarse pattern, except for the tuples that it refused. */
  @Nullable Pattern scope;

  /** Adds a tuple. A later count for the same tuple replaces the earlier one. */
  void add(ByteString tuple, long count) {
    if (count > 0) {
      var earlier = counts.put(tuple, count);
      total = Math.addExact(total, earlier == null ? count : count - earlier);
    }
  }

  Map<ByteString, Long> counts() {
    return counts;
  }

  /** Notes a tuple that matches the pattern but does not fit the record, and so is no candidate. */
  void passOver(ByteString tuple, long count) {
    if (malformed.isEmpty()) {
      malformed = new LinkedHashMap<>();
    }
    malformed.put(tuple, count);
  }

  Map<ByteString, Long> malformed() {
    return malformed;
  }

  long malformedTotal() {
    return malformed.isEmpty() ? 0 : malformed.values().stream().reduce(0L, Math::addExact);
  }

  long total() {
    return total;
  }
}
