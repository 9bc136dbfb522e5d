package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.Contents;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/** Net changes to the counts of tuples. Those of private channels start from nothing. */
final class Deltas {
  // Puts and takes are kept apart, so that a search among puts never scans the takes.
  private final Map<ChannelId, Bag> added = new LinkedHashMap<>(2);
  private final Map<ChannelId, Bag> removed = new LinkedHashMap<>(2);
  private final SizeEstimate sizeEstimate;

  Deltas(SizeEstimate sizeEstimate) {
    this.sizeEstimate = sizeEstimate;
  }

  void change(ChannelId channel, ByteString tuple, long change) {
    long before = of(channel, tuple);
    long after = before + change;
    adjust(added, channel, tuple, Math.max(after, 0) - Math.max(before, 0));
    adjust(removed, channel, tuple, Math.min(before, 0) - Math.min(after, 0));
  }

  long of(ChannelId channel, ByteString tuple) {
    return net(channel, bag -> bag.count(tuple));
  }

  long of(Pattern pattern) {
    return net(pattern.getChannel(), bag -> bag.count(pattern));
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

  private long net(ChannelId channel, ToLongFunction<Bag> count) {
    var more = added.get(channel);
    var fewer = removed.get(channel);
    return (more == null ? 0 : count.applyAsLong(more))
        - (fewer == null ? 0 : count.applyAsLong(fewer));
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
