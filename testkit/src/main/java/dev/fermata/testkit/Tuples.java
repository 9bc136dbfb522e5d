package dev.fermata.testkit;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Claim;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An immutable state of the space, for a run that no cluster knows of. */
final class Tuples {
  private final Map<ChannelId, Map<ByteString, Long>> channels;

  private Tuples(Map<ChannelId, Map<ByteString, Long>> channels) {
    this.channels = channels;
  }

  static Tuples after(List<Delta> deltas) {
    return new Tuples(Map.of()).with(deltas);
  }

  Tuples with(List<Delta> deltas) {
    var changed = new HashMap<ChannelId, Map<ByteString, Long>>();
    for (var delta : deltas) {
      changed
          .computeIfAbsent(delta.getChannel(), channel -> new LinkedHashMap<>(on(channel)))
          .merge(delta.getTuple(), delta.getChange(), (a, b) -> a + b == 0 ? null : a + b);
    }
    channels.forEach(changed::putIfAbsent);
    return new Tuples(changed);
  }

  /** Those that match, oldest first. */
  List<Row> rows(Pattern pattern) {
    var matches = Patterns.matcher(pattern);
    return on(pattern.getChannel()).entrySet().stream()
        .filter(tuple -> matches.test(tuple.getKey()))
        .map(tuple -> Row.newBuilder().setTuple(tuple.getKey()).setCount(tuple.getValue()).build())
        .toList();
  }

  long count(Pattern pattern) {
    return MultisetHash.of(rows(pattern)).countFor(pattern);
  }

  Found find(Find find) {
    var found = Found.newBuilder();
    return find.getCountOnly()
        ? found.setTotal(count(find.getPattern())).build()
        : found.addAllRows(rows(find.getPattern())).build();
  }

  boolean keeps(Claim claim) {
    long count = count(claim.getPattern());
    return count >= claim.getMin() && (!claim.hasMax() || count <= claim.getMax());
  }

  private Map<ByteString, Long> on(ChannelId channel) {
    return channels.getOrDefault(channel, Map.of());
  }
}
