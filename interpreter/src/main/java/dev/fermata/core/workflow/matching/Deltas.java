package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Contents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;

/** Net changes to the counts of tuples. Those of private channels start from nothing. */
final class Deltas {
  // Puts and takes are kept apart, so that a search among puts never scans the takes. Most deltas
  // stay empty, so the first change makes the maps.
  private Map<ChannelId, Bag> added = Collections.emptyMap();
  private Map<ChannelId, Bag> removed = Collections.emptyMap();
  private boolean hasMaps;
  private final SizeEstimate sizeEstimate;

  Deltas(SizeEstimate sizeEstimate) {
    this.sizeEstimate = sizeEstimate;
  }

  void change(ChannelId channel, ByteString tuple, long change) {
    if (!hasMaps) {
      hasMaps = true;
      added = new LinkedHashMap<>(4);
      removed = new LinkedHashMap<>(4);
    }
    long before = of(channel, tuple);
    long after = before + change;
    adjust(added, channel, tuple, Math.max(after, 0) - Math.max(before, 0));
    adjust(removed, channel, tuple, Math.min(before, 0) - Math.min(after, 0));
  }

  long of(ChannelId channel, ByteString tuple) {
    var more = added.get(channel);
    var fewer = removed.get(channel);
    return (more == null ? 0 : more.count(tuple)) - (fewer == null ? 0 : fewer.count(tuple));
  }

  long of(Pattern pattern) {
    var more = added.get(pattern.getChannel());
    return (more == null ? 0 : more.count(pattern)) - removedOf(pattern);
  }

  /** How many copies of the tuples that match have been taken, and not put back. */
  long removedOf(Pattern pattern) {
    var bag = removed.get(pattern.getChannel());
    return bag == null ? 0 : bag.count(pattern);
  }

  void forEachIn(ChannelId channel, ObjLongConsumer<ByteString> action) {
    var fewer = removed.get(channel);
    if (fewer != null) {
      fewer.forEach((tuple, n) -> action.accept(tuple, -n));
    }
    var more = added.get(channel);
    if (more != null) {
      more.forEach(action);
    }
  }

  boolean addsTo(ChannelId channel) {
    return added.containsKey(channel);
  }

  boolean isEmpty() {
    return added.isEmpty() && removed.isEmpty();
  }

  SequencedMap<ByteString, Long> firstAdded(ChannelId channel, int most) {
    var bag = added.get(channel);
    return bag == null ? new LinkedHashMap<>() : bag.first(most);
  }

  Candidates gatherAdded(Pattern pattern, long enough) {
    var bag = added.get(pattern.getChannel());
    return bag == null ? new Candidates() : bag.gather(pattern, enough);
  }

  void forEach(OwnChannels.Visitor visitor) {
    removed.forEach((channel, bag) -> bag.forEach((tuple, n) -> visitor.visit(channel, tuple, -n)));
    added.forEach((channel, bag) -> bag.forEach((tuple, n) -> visitor.visit(channel, tuple, n)));
  }

  /** Subtracts these deltas from the size estimate. They must not be used afterwards. */
  void discard() {
    forEach((channel, tuple, _) -> sizeEstimate.remove(channel.getSerializedSize() + tuple.size()));
  }

  List<Contents> save() {
    var saved = new ArrayList<Contents>();
    removed.forEach((channel, bag) -> saved.add(save(channel, bag, -1)));
    added.forEach((channel, bag) -> saved.add(save(channel, bag, 1)));
    return saved;
  }

  void restore(List<Contents> saved) {
    for (var contents : saved) {
      for (int i = 0; i < contents.getTuplesCount(); i++) {
        change(contents.getChannel(), contents.getTuples(i), contents.getCounts(i));
      }
    }
  }

  private static Contents save(ChannelId channel, Bag bag, int sign) {
    var contents = Contents.newBuilder().setChannel(channel);
    bag.forEach((tuple, count) -> contents.addTuples(tuple).addCounts(sign * count));
    return contents.build();
  }

  private void adjust(Map<ChannelId, Bag> bags, ChannelId channel, ByteString tuple, long change) {
    if (change != 0) {
      var bag = bags.computeIfAbsent(channel, _ -> new Bag(channel, sizeEstimate));
      bag.add(tuple, change);
      if (bag.isEmpty()) {
        bags.remove(channel);
      }
    }
  }
}
