package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.MultisetHash;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A count's search for the malformed tuples among those that match. After its first page, the shard
 * leaves out the tuples that counts by the same code have found to fit.
 *
 * <p>Several pages of a busy channel do not add up to a state that was ever true. But a new tuple
 * comes behind all others, so each one in the last page's total has been opened.
 *
 * <p>Those pages are of the present. A count at a snapshot goes on to the tuples that have changed
 * since, and takes their copies from the snapshot.
 */
final class Census {
  /** The committed copies of each malformed tuple. */
  final Map<ByteString, Long> malformed = new LinkedHashMap<>(0);

  private final Pattern pattern;
  private final ByteString reader;
  private final boolean atSnapshot;
  private @Nullable Find next;
  private @Nullable Found unopened;
  private @Nullable MultisetHash all;
  private List<Dates> dates = List.of(Dates.UNKNOWN);

  Census(Pattern pattern, ByteString reader, boolean atSnapshot) {
    this.pattern = pattern;
    this.reader = reader;
    this.atSnapshot = atSnapshot;
    next = Find.newBuilder().setPattern(pattern).build();
  }

  /** The page that it needs, or null once it has ended. */
  @Nullable Find next() {
    return next;
  }

  /** All committed copies that match, malformed or not. Null after several pages of a snapshot. */
  @Nullable MultisetHash all() {
    return all;
  }

  /** When those copies were put. That is unknown if they did not fit on one page. */
  List<Dates> dates() {
    return dates;
  }

  void found(Found page) {
    unopened = page;
  }

  /** Opens the page that has come, if any. Returns how many of its bytes are no longer kept. */
  long open(Predicate<ByteString> fits) {
    var page = unopened;
    if (page == null || next == null) {
      return 0;
    }
    long keptBytes = 0;
    for (var row : page.getRowsList()) {
      if (!fits.test(row.getTuple())) {
        malformed.put(row.getTuple(), row.getCount());
        keptBytes += row.getSerializedSize();
      }
    }
    next = after(next, page, keptBytes == 0);
    unopened = null;
    return page.getSerializedSize() - keptBytes;
  }

  private @Nullable Find after(Find asked, Found page, boolean allFit) {
    boolean isFirst = asked.getReader().isEmpty() && !asked.getChangedOnly();
    var find = Find.newBuilder().setPattern(pattern);
    if (page.getNext().isEmpty()) {
      if (isFirst) {
        all = MultisetHash.of(page.getRowsList());
        dates = page.getRowsList().stream().map(Dates::of).toList();
      } else if (!atSnapshot) {
        all = new MultisetHash(page.getTotal(), page.getHash());
      }
      return all != null || asked.getChangedOnly() ? null : find.setChangedOnly(true).build();
    }
    if (asked.getChangedOnly()) {
      return find.setChangedOnly(true).setAfter(page.getNext()).build();
    }
    if (isFirst && atSnapshot) { // A snapshot's pages are in another order.
      return find.setReader(reader).build();
    }
    find.setReader(reader).setAfter(page.getNext());
    return (allFit ? find.setFitsFrom(asked.getAfter()) : find).build();
  }
}
