package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.SerialOrder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable state of the space, for a run that no cluster knows of. */
final class Tuples {
  static final Tuples NONE = new Tuples(Map.of(), Position.getDefaultInstance());

  private final Map<ChannelId, Map<ByteString, Row>> channels;
  private final Position position;

  private Tuples(Map<ChannelId, Map<ByteString, Row>> channels, Position position) {
    this.channels = channels;
    this.position = position;
  }

  /** Like a shard, it notes when each tuple was put, since that decides swaps and replies. */
  Tuples with(SortedMap<Position, List<Delta>> commits) {
    var changed = new HashMap<ChannelId, Map<ByteString, Row>>();
    commits.forEach(
        (at, deltas) -> {
          for (var delta : deltas) {
            changed
                .computeIfAbsent(delta.getChannel(), channel -> new LinkedHashMap<>(on(channel)))
                .compute(delta.getTuple(), (_, row) -> after(row, delta, at));
          }
        });
    channels.forEach(changed::putIfAbsent);
    return new Tuples(changed, commits.isEmpty() ? position : commits.lastKey());
  }

  Tuples with(List<Delta> deltas, Position at) {
    var commit = new TreeMap<Position, List<Delta>>(SerialOrder::compare);
    commit.put(at, deltas);
    return with(commit);
  }

  private static @Nullable Row after(@Nullable Row before, Delta delta, Position at) {
    var row =
        before == null
            ? Row.newBuilder().setTuple(delta.getTuple()).setFirstPut(at)
            : before.toBuilder();
    if (delta.getChange() > 0) {
      row.setLastPut(at);
    }
    long count = row.getCount() + delta.getChange();
    return count == 0 ? null : row.setCount(count).build();
  }

  /** That of the latest commit. */
  Position position() {
    return position;
  }

  /** Those that match, oldest first. */
  List<Row> rows(Pattern pattern) {
    var matches = Patterns.matcher(pattern);
    return on(pattern.getChannel()).values().stream()
        .filter(row -> matches.test(row.getTuple()))
        .toList();
  }

  long count(Pattern pattern) {
    return MultisetHash.of(rows(pattern)).countFor(pattern);
  }

  Found find(Find find) {
    var found = Found.newBuilder().setApplied(position);
    if (find.getEveryKey()) {
      return found.setSnapshot(position).addAllRows(rowsOfEveryKey(find.getPattern())).build();
    }
    return find.getCountOnly()
        ? found.setTotal(count(find.getPattern())).build()
        : found.addAllRows(rows(find.getPattern())).build();
  }

  private List<Row> rowsOfEveryKey(Pattern pattern) {
    var rows = new TreeMap<RowId, Row>();
    for (var channel : channels.keySet()) {
      if (channel.getName().equals(pattern.getChannel().getName())) {
        for (var row : rows(pattern.toBuilder().setChannel(channel).build())) {
          var place = Ordering.rowIn(pattern, channel.getKeyBytes(), row.getTuple());
          rows.put(place, row.toBuilder().setKey(channel.getKey()).build());
        }
      }
    }
    return List.copyOf(rows.values());
  }

  boolean keeps(Claim claim) {
    long count = count(claim.getPattern());
    return count >= claim.getMin() && (!claim.hasMax() || count <= claim.getMax());
  }

  private Map<ByteString, Row> on(ChannelId channel) {
    return channels.getOrDefault(channel, Map.of());
  }
}
