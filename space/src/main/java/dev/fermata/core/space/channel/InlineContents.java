package dev.fermata.core.space.channel;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.TupleName;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of a small channel, which are stored in the channel's own record. Stock, a balance or
 * a counter can then change any number of times between saves for one write, and leaves no
 * tombstones.
 */
final class InlineContents implements Contents {
  private static final int MAX_TUPLES = 8;
  private static final int MAX_BYTES = 1_024;

  /** The heap of a tuple's record, besides its JSON. */
  private static final int RECORD_BYTES = 192;

  private final List<StoredTuple> oldestFirst;
  private int bytes;

  InlineContents(List<StoredTuple> oldestFirst) {
    this.oldestFirst = new ArrayList<>(oldestFirst);
    oldestFirst.forEach(stored -> bytes += stored.getTuple().size());
  }

  List<StoredTuple> all() {
    return oldestFirst;
  }

  boolean isOverLimit() {
    return oldestFirst.size() > MAX_TUPLES || bytes > MAX_BYTES;
  }

  @Override
  public long heapBytes() {
    return (long) RECORD_BYTES * oldestFirst.size() + bytes;
  }

  @Override
  public long distinct() {
    return oldestFirst.size();
  }

  @Override
  public @Nullable StoredTuple find(ByteString tuple) {
    int at = indexOf(tuple);
    return at < 0 ? null : oldestFirst.get(at);
  }

  @Override
  public @Nullable StoredTuple find(TupleName name) {
    return oldestFirst.stream()
        .filter(stored -> TupleName.ofTuple(stored.getTuple()).equals(name))
        .findFirst()
        .orElse(null);
  }

  @Override
  public void change(ByteString tuple, long change, Position position, LongSupplier newAge) {
    int at = indexOf(tuple);
    var after =
        Contents.changed(at < 0 ? null : oldestFirst.get(at), tuple, change, position, newAge);
    if (at < 0) {
      oldestFirst.add(after);
      bytes += tuple.size();
    } else if (after.getCount() == 0) {
      oldestFirst.remove(at);
      bytes -= tuple.size();
    } else {
      oldestFirst.set(at, after);
    }
  }

  @Override
  public long count(Pattern pattern) {
    var matches = Patterns.matcher(pattern);
    long count = 0;
    for (var stored : oldestFirst) {
      count += matches.test(stored.getTuple()) ? stored.getCount() : 0;
    }
    return count;
  }

  @Override
  public void candidatesByAge(
      Pattern pattern, long fromAge, long maxProbed, Predicate<StoredTuple> visitor) {
    for (var stored : oldestFirst) {
      if (stored.getAge() >= fromAge && !visitor.test(stored)) {
        return;
      }
    }
  }

  @Override
  public void candidatesByName(
      Pattern pattern, TupleName from, int maxSorted, BiPredicate<TupleName, StoredTuple> visitor) {
    var byName = new TreeMap<TupleName, StoredTuple>();
    oldestFirst.forEach(stored -> byName.put(TupleName.ofTuple(stored.getTuple()), stored));
    for (var named : byName.tailMap(from).entrySet()) {
      if (!visitor.test(named.getKey(), named.getValue())) {
        return;
      }
    }
  }

  @Override
  public void describeIn(StoredChannel.Builder record) {
    record.addAllFew(oldestFirst);
  }

  private int indexOf(ByteString tuple) {
    for (int i = 0; i < oldestFirst.size(); i++) {
      if (oldestFirst.get(i).getTuple().equals(tuple)) {
        return i;
      }
    }
    return -1;
  }
}
