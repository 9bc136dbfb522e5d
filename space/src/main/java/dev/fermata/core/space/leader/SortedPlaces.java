package dev.fermata.core.space.leader;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.timing.ShardTimings;
import dev.fermata.core.schema.ExtendIndex;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.SortedFields;
import dev.fermata.core.space.channel.SortedTuples;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Digests;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the place of a new sorted index. Once all are taken, it replaces the one that was used
 * longest ago. A client's read replaces only one that is idle, and otherwise scans.
 */
final class SortedPlaces {
  private static final int MAX_REMEMBERED = 8_192;

  /** A read can do without an index, so it adds none with larger fields to a channel's record. */
  private static final int MAX_FIELDS_BYTES_FOR_READS = 16 << 10;

  private final SortedTuples sorted;
  private final DeadlineQueue deadlines;
  private final IndexedNames names;

  /** When each index was last used, by the digest of its step. */
  private final SequencedMap<ByteString, Long> usedAt = new LinkedHashMap<>();

  SortedPlaces(SortedTuples sorted, DeadlineQueue deadlines) {
    this.sorted = sorted;
    this.deadlines = deadlines;
    this.names = new IndexedNames(sorted, deadlines);
  }

  void use(Query query) {
    if (query.getEveryKey()) {
      names.use(query.getPattern().getChannel().getName());
    }
    usedAt.putLast(digestOf(SortedTuples.stepFor(query)), deadlines.millis());
    if (usedAt.size() > MAX_REMEMBERED) {
      usedAt.pollFirstEntry();
    }
  }

  /** Returns null if the query needs no index, or can have none. */
  @Nullable ExtendIndex stepFor(Query query, boolean forRead) {
    var step = SortedTuples.stepFor(query);
    int maxBytes = forRead ? MAX_FIELDS_BYTES_FOR_READS : SortedTuples.MAX_FIELDS_BYTES;
    if (sorted.canList(query) || step.getSorted().getSerializedSize() > maxBytes) {
      return null;
    }
    var superseding = superseding(step);
    if (superseding != null) {
      return superseding;
    } else if (sorted.lacks(step)) {
      return step;
    } else if (query.getEveryKey() && sorted.rivalsOf(step).isEmpty()) {
      return names
          .victimFor(step.getChannel().getName())
          .map(name -> step.toBuilder().setSorted(step.getSorted().toBuilder().setEvicts(name)))
          .map(ExtendIndex.Builder::build)
          .orElse(null);
    }
    long idleSince = deadlines.millis() - ShardTimings.IDLE_INDEX_MILLIS;
    return sorted.rivalsOf(step).stream()
        .min(Comparator.comparingLong(fields -> usedAt(step, fields)))
        .filter(fields -> !forRead || usedAt(step, fields) < idleSince)
        .map(fields -> step.toBuilder().setSorted(step.getSorted().toBuilder().setReplaces(fields)))
        .map(ExtendIndex.Builder::build)
        .orElse(null);
  }

  /** The step that rebuilds an index which an earlier release has made for the same query. */
  private @Nullable ExtendIndex superseding(ExtendIndex step) {
    var fields = step.getSorted().getFields();
    var earlier =
        fields.toBuilder().setSort(ClientQueries.inEarlierOrder(fields.getSort())).build();
    if (earlier.equals(fields) || !sorted.rivalsOf(step).contains(earlier)) {
      return null;
    }
    var inItsPlace = step.getSorted().toBuilder().setReplaces(earlier).setSupersedes(true);
    return step.toBuilder().setSorted(inItsPlace).build();
  }

  private long usedAt(ExtendIndex step, SortedFields rival) {
    var ofRival = step.toBuilder().setSorted(step.getSorted().toBuilder().setFields(rival));
    return usedAt.getOrDefault(digestOf(ofRival.build()), Long.MIN_VALUE);
  }

  private static ByteString digestOf(ExtendIndex step) {
    return Digests.sha256(step.toByteString());
  }
}
