package dev.fermata.core.snapshot;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.RowId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a query of every key, as if all shards were one. Each shard is asked for a
 * share of the page, and those that may have more of it are asked once more.
 *
 * <p>The cursor is a row, which means the same on every shard. So after a split the page just
 * begins again.
 */
final class MergedPage {
  /** A shard's share is at least this, so that most small pages take one round trip. */
  private static final int LEAST_SHARE = 16;

  private static final int MAX_BYTES = 1 << 20;

  private final ShardRequests shards;
  private final Read read;
  private final LongSupplier timeoutMillis;
  private final Consumer<Page> then;
  private final Runnable again;
  private final int count;
  private final NavigableMap<RowId, Row> rows = new TreeMap<>();

  /** For each shard that has more rows, the first that it has not given. */
  private final Map<Integer, RowId> nextOf = new HashMap<>();

  private final Set<Integer> unanswered = new TreeSet<>();

  /** The first row that was received and left out, if any. */
  private @Nullable RowId cut;

  /** The milliseconds that the read had left when a shard last answered. */
  private long leftAtLastAnswer;

  private long bytes;
  private boolean isLastRound;
  private boolean hasEnded;

  MergedPage(
      ShardRequests shards,
      Read read,
      LongSupplier timeoutMillis,
      Consumer<Page> then,
      Runnable again) {
    this.shards = shards;
    this.read = read;
    this.timeoutMillis = timeoutMillis;
    this.then = then;
    this.again = again;
    this.count = shards.count();
    this.leftAtLastAnswer = timeoutMillis.getAsLong();
  }

  void start() {
    int share = Math.max(LEAST_SHARE, 2 * Math.ceilDiv(read.getLimit(), count));
    for (int shard = 0; shard < count; shard++) {
      ask(shard, read.getAfter(), Math.min(share, read.getLimit()));
    }
  }

  boolean isCutOff() {
    return unanswered.stream().anyMatch(shards::isCutOffFrom);
  }

  private void ask(int shard, ByteString after, int limit) {
    if (hasEnded) {
      return;
    } else if (shards.count() != count) {
      hasEnded = true;
      again.run();
      return;
    }
    unanswered.add(shard);
    Runnable repeat = () -> ask(shard, after, limit);
    shards.ask(
        shard,
        SpaceRequest.newBuilder().setRead(read.toBuilder().setAfter(after).setLimit(limit)),
        timeoutMillis.getAsLong(),
        response -> onPage(shard, response.getPage(), repeat),
        repeat);
  }

  private void onPage(int shard, Page page, Runnable repeat) {
    if (hasEnded) {
      return;
    } else if (page.getOverloaded()
        && leftAtLastAnswer - timeoutMillis.getAsLong() < PageRead.MAX_REFUSED_MILLIS) {
      // The requests to the other shards may have filled the lane's queue, and would do so again.
      shards.afterPause(repeat);
      return;
    } else if (page.getExpired() || page.getOverloaded()) {
      end(page);
      return;
    }
    unanswered.remove(shard);
    leftAtLastAnswer = timeoutMillis.getAsLong();
    page.getRowsList().forEach(this::keep);
    if (page.getNext().isEmpty()) {
      nextOf.remove(shard);
    } else {
      nextOf.put(shard, RowId.ofCursor(page.getNext()));
    }
    if (unanswered.isEmpty() && !isLastRound) {
      isLastRound = true;
      askForTheRest();
    }
    if (unanswered.isEmpty() && !hasEnded) {
      end(merged());
    }
  }

  private void keep(Row row) {
    var id = Ordering.rowIn(read.getQuery().getPattern(), row.getKeyBytes(), row.getTuple());
    if (cut != null && !id.isBefore(cut)) {
      return;
    }
    rows.put(id, row);
    bytes += row.getSerializedSize();
    while (rows.size() > 1 && (rows.size() > read.getLimit() || bytes > MAX_BYTES)) {
      var last = rows.pollLastEntry();
      bytes -= last.getValue().getSerializedSize();
      cut = last.getKey();
    }
  }

  private void askForTheRest() {
    for (int shard = 0; shard < count; shard++) {
      var next = nextOf.get(shard);
      int room = next == null ? 0 : read.getLimit() - rows.headMap(next).size();
      if (next != null && room > 0 && (cut == null || next.isBefore(cut))) {
        ask(shard, next.cursor(), room);
      }
    }
  }

  /** The page ends before the first row that some shard may still have. */
  private Page merged() {
    var end = cut;
    for (var next : nextOf.values()) {
      end = end == null || next.isBefore(end) ? next : end;
    }
    return end == null
        ? Page.newBuilder().addAllRows(rows.values()).build()
        : Page.newBuilder().addAllRows(rows.headMap(end).values()).setNext(end.cursor()).build();
  }

  private void end(Page page) {
    hasEnded = true;
    unanswered.clear();
    then.accept(page);
  }
}
