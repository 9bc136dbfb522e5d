package dev.fermata.core.space.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Page;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.space.Space;
import dev.fermata.core.space.channel.TupleName;
import dev.fermata.core.tuple.Patterns;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Makes one page of a snapshot: the current rows, less the deltas above its position. Rows come in
 * the order of their key and their tuple's name, which no commit changes, so a cursor stays good
 * while the channels change under it, and on another replica.
 */
final class Pager {
  private static final int MOST_ROWS = 2_000;
  private static final int MOST_BYTES = 1 << 20;
  private static final int MOST_EXAMINED = 4_000;
  private static final int MOST_KEYS = 1_000;
  private static final Comparator<String> BY_CODE_POINT =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  /** Copies of a tuple, which are negative where they undo a put. */
  private record Copies(ByteString tuple, long count) {
    Copies plus(Copies other) {
      return new Copies(tuple, count + other.count);
    }
  }

  private final Space space;
  private final Query query;
  private final Predicate<ByteString> matches;
  private final int limit;
  private final Map<String, Map<ByteString, Long>> laterByKey = new LinkedHashMap<>();
  private final Page.Builder page = Page.newBuilder();
  private int bytes;
  private int examined;

  private Pager(Space space, Read read) {
    this.space = space;
    this.query = read.getQuery();
    this.matches = Patterns.matcher(query.getPattern());
    this.limit = Math.clamp(read.getLimit(), 1, MOST_ROWS);
    space.recent.above(read.getPosition(), query, this::noteLater);
  }

  /** The caller has seen to it that no hold below the position is left. */
  static Page page(Space space, Read read) {
    var after = read.getAfter();
    var pager = new Pager(space, read);
    if (after.size() < TupleName.BYTES) {
      pager.fill("", TupleName.FIRST);
    } else {
      var name = new TupleName(after.substring(0, TupleName.BYTES));
      pager.fill(after.substring(TupleName.BYTES).toStringUtf8(), name);
    }
    return pager.page.build();
  }

  private void noteLater(Delta delta) {
    var wanted = query.getPattern().getChannel();
    var channel = delta.getChannel();
    if (query.getEveryKey() ? channel.getName().equals(wanted.getName()) : channel.equals(wanted)) {
      laterByKey
          .computeIfAbsent(channel.getKey(), _ -> new LinkedHashMap<>())
          .merge(delta.getTuple(), delta.getChange(), Long::sum);
    }
  }

  private void fill(String fromKey, TupleName fromName) {
    var channel = query.getPattern().getChannel();
    if (!query.getEveryKey()) {
      fillFrom(channel.getKey(), fromName);
      return;
    }
    // A key that has lost its last tuple since the snapshot is known only to the deltas.
    var keys = new TreeSet<>(BY_CODE_POINT);
    int most = Math.min(limit + 2, MOST_KEYS);
    keys.addAll(space.channels.keys(channel.getName(), fromKey, most + 1));
    keys.addAll(laterByKey.keySet());
    for (var key : keys.tailSet(fromKey)) {
      if (most-- == 0) {
        stopAt(key, TupleName.FIRST);
        return;
      }
      if (!fillFrom(key, key.equals(fromKey) ? fromName : TupleName.FIRST)) {
        return;
      }
    }
  }

  /** Adds the rows of one key, and says whether that was all of them. */
  private boolean fillFrom(String key, TupleName from) {
    var channel = query.getPattern().getChannel().toBuilder().setKey(key);
    var pattern = query.getPattern().toBuilder().setChannel(channel).build();
    var rows = undoing(key).tailMap(from, true);
    space.channels.candidatesByName(
        pattern,
        from,
        (name, stored) -> {
          if (!emit(key, rows.headMap(name, false))) {
            return false;
          }
          if (++examined > MOST_EXAMINED) {
            stopAt(key, name);
            return false;
          }
          if (matches.test(stored.getTuple())) {
            rows.merge(name, new Copies(stored.getTuple(), stored.getCount()), Copies::plus);
          }
          return emit(key, rows.headMap(name, true));
        });
    return page.getNext().isEmpty() && emit(key, rows);
  }

  private NavigableMap<TupleName, Copies> undoing(String key) {
    var undoing = new TreeMap<TupleName, Copies>();

    for (var later : laterByKey.getOrDefault(key, Map.of()).entrySet()) {
      var tuple = later.getKey();
      if (matches.test(tuple)) {
        undoing.put(TupleName.ofTuple(tuple), new Copies(tuple, -later.getValue()));
      }
    }
    return undoing;
  }

  /** Moves rows to the page, and says whether they all fitted. */
  private boolean emit(String key, NavigableMap<TupleName, Copies> rows) {
    for (var row = rows.pollFirstEntry(); row != null; row = rows.pollFirstEntry()) {
      var copies = row.getValue();
      // Only a position that the sequencer never gave out could make a count negative.
      if (copies.count() <= 0) {
        continue;
      }
      if (page.getRowsCount() == limit || bytes >= MOST_BYTES) {
        stopAt(key, row.getKey());
        return false;
      }
      page.addRows(Row.newBuilder().setKey(key).setTuple(copies.tuple()).setCount(copies.count()));
      bytes += key.length() + copies.tuple().size();
    }
    return true;
  }

  private void stopAt(String key, TupleName name) {
    page.setNext(name.bytes().concat(ByteString.copyFromUtf8(key)));
  }
}
