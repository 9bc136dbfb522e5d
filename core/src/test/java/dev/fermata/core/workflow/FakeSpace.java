package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Committed tuples of the form {@code {"n": 3}}, by the name of their channel. */
public final class FakeSpace {
  private static final int PAGE_ROWS = 1_000;

  private final Map<String, Map<ByteString, Long>> channels = new HashMap<>();

  /** Hides the oldest match from takers, as if another had just been offered it. */
  boolean steers;

  /** Only a linearizable read sees any tuple, as if their commits had not been applied yet. */
  boolean lags;

  /** When all tuples came. */
  Position putAt = Position.getDefaultInstance();

  /** Its pages have no positions unless the run asks for them, as if they were guessed. */
  boolean guesses;

  private Position applied = Position.getDefaultInstance();
  private final Map<String, Position> lastPuts = new HashMap<>();

  int finds;

  /** The position of a new snapshot. */
  long now = 1;

  FakeSpace with(String channel, int n, long copies) {
    var tuple = ByteString.copyFromUtf8("{\"n\":" + n + "}");
    var tuples = channels.computeIfAbsent(channel, _ -> new LinkedHashMap<>());
    tuples.compute(tuple, (_, _) -> copies == 0 ? null : copies);
    return this;
  }

  /** The same in a commit with a new position, which dates all tuples of its channel if it puts. */
  void commit(String channel, int n, long copies) {
    with(channel, n, copies);
    applied = applied.toBuilder().setCounter(applied.getCounter() + 1).build();
    if (copies > 0) {
      lastPuts.put(channel, applied);
    }
  }

  Found find(Find find) {
    var page = page(find).toBuilder();
    if (guesses && !find.getNeedsDates()) {
      page.getRowsBuilderList().forEach(Row.Builder::clearFirstPut);
      return page.build();
    }
    return (applied.getCounter() == 0 ? page : page.setApplied(applied)).build();
  }

  private Found page(Find find) {
    finds++;
    if (lags && !find.getLinearizable()) {
      return Found.getDefaultInstance();
    }
    if (find.getCountOnly()) {
      return Found.newBuilder().setTotal(count(find.getPattern())).build();
    }
    var rows = rows(find.getPattern());
    var found = Found.newBuilder().setSteered(steers && !find.getTaker().isEmpty());
    if (find.hasSnapshot()) {
      long asked = find.getSnapshot().getCounter();
      found.getSnapshotBuilder().setCounter(asked == 0 ? now : asked);
    }
    if (!find.getReader().isEmpty()) {
      var all = MultisetHash.of(rows);
      found.setTotal(all.copies()).setHash(all.hash());
    }
    var date = lastPuts.getOrDefault(find.getPattern().getChannel().getName(), putAt);
    int first = found.getSteered() ? 1 : 0;
    int next = find.getAfter().isEmpty() ? first : Integer.parseInt(find.getAfter().toStringUtf8());
    long missing = find.getCopies() == 0 ? Long.MAX_VALUE : find.getCopies();
    for (; next < rows.size() && missing > 0 && found.getRowsCount() < PAGE_ROWS; next++) {
      found.addRows(rows.get(next).toBuilder().setFirstPut(date));
      missing -= rows.get(next).getCount();
    }
    return found.setNext(ByteString.copyFromUtf8(next < rows.size() ? "" + next : "")).build();
  }

  boolean holds(Claim claim) {
    long count = count(claim.getPattern());
    return count >= claim.getMin() && (!claim.hasMax() || count <= claim.getMax());
  }

  private long count(Pattern pattern) {
    return Patterns.isExact(pattern)
        ? tuples(pattern).getOrDefault(pattern.getExact(), 0L)
        : MultisetHash.of(rows(pattern)).countFor(pattern);
  }

  private List<Row> rows(Pattern pattern) {
    var matches = Patterns.matcher(pattern);
    return tuples(pattern).entrySet().stream()
        .filter(row -> matches.test(row.getKey()))
        .map(row -> Row.newBuilder().setTuple(row.getKey()).setCount(row.getValue()).build())
        .toList();
  }

  private Map<ByteString, Long> tuples(Pattern pattern) {
    return channels.getOrDefault(pattern.getChannel().getName(), Map.of());
  }
}
