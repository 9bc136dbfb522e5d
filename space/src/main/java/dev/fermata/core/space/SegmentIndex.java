package dev.fermata.core.space;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.AppliedCommit;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.tuple.ChannelHashes;
import dev.fermata.core.tuple.SerialOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The deltas of one segment, indexed by channel and summed by tuple. A snapshot that precedes all
 * of a channel's commits undoes one sum for each tuple, however many commits there were.
 */
final class SegmentIndex {
  private record Change(Position position, Delta delta) {}

  private static final class History {
    final List<Change> changes = new ArrayList<>(1);
    final Map<ByteString, Long> sums = new LinkedHashMap<>(2);
    Position lowest;

    History(Position first) {
      lowest = first;
    }

    void add(Position position, Delta delta) {
      changes.add(new Change(position, delta));
      sums.merge(delta.getTuple(), delta.getChange(), Long::sum);
      lowest = SerialOrder.isBefore(position, lowest) ? position : lowest;
    }

    void visitAbove(Position position, String key, RecentDeltas.Visitor visitor) {
      if (SerialOrder.isBefore(position, lowest)) {
        sums.forEach((tuple, sum) -> visitor.visit(key, tuple, sum));
        return;
      }
      for (var change : changes) {
        if (SerialOrder.isBefore(position, change.position)) {
          visitor.visit(key, change.delta.getTuple(), change.delta.getChange());
        }
      }
    }
  }

  /** By the channel's name, and then by its key. */
  private final Map<String, Map<String, History>> histories = new LinkedHashMap<>();

  SegmentIndex(List<AppliedCommit> commits) {
    for (var commit : commits) {
      for (var delta : commit.getDeltasList()) {
        histories
            .computeIfAbsent(delta.getChannel().getName(), _ -> new LinkedHashMap<>())
            .computeIfAbsent(delta.getChannel().getKey(), _ -> new History(commit.getPosition()))
            .add(commit.getPosition(), delta);
      }
    }
  }

  void visitAbove(Position position, Query query, RecentDeltas.Visitor visitor) {
    var channel = query.getPattern().getChannel();
    var byKey = histories.getOrDefault(channel.getName(), Map.of());
    if (query.getEveryKey()) {
      byKey.forEach((key, history) -> history.visitAbove(position, key, visitor));
      return;
    }
    var history = byKey.get(channel.getKey());
    if (history != null) {
      history.visitAbove(position, channel.getKey(), visitor);
    }
  }

  /** The sorted hashes of its channels and of their names. */
  int[] hashes() {
    return histories.values().stream()
        .flatMap(byKey -> byKey.values().stream())
        .map(history -> history.changes.getFirst().delta.getChannel())
        .flatMapToInt(it -> IntStream.of(ChannelHashes.of(it), ChannelHashes.ofEveryKey(it)))
        .sorted()
        .distinct()
        .toArray();
  }
}
