package dev.fermata.core.space.channel;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredTuple;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.core.tuple.TupleName;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of one channel. A visitor returns whether to continue, and must not change any tuple.
 */
sealed interface Contents permits InlineContents, IndexedContents {
  long distinct();

  @Nullable StoredTuple find(ByteString tuple);

  @Nullable StoredTuple find(TupleName name);

  /** Changes a tuple's count, and gives it a new age if it had no copies. */
  void change(ByteString tuple, long change, Position at, LongSupplier newAge);

  /** The copies that meet a pattern's conditions. */
  long count(Pattern pattern);

  /** The same with their hash. */
  default MultisetHash hash(Pattern pattern) {
    var all = new MultisetHash();
    var _ = addTo(all, pattern, 0, Slice.unlimited());
    return all;
  }

  /** Adds the matching tuples, as {@link #oldestFirst} visits them. */
  default OptionalLong addTo(MultisetHash sum, Pattern pattern, long fromAge, Slice slice) {
    return oldestFirst(
        pattern,
        fromAge,
        slice,
        stored -> {
          sum.add(stored.getTuple(), stored.getCount());
          return true;
        });
  }

  /**
   * Visits a superset of the matching tuples, oldest first. To choose an index, it reads at most
   * {@code maxProbed} entries of each.
   */
  void candidatesByAge(
      Pattern pattern, long fromAge, long maxProbed, Predicate<StoredTuple> visitor);

  void candidatesByName(
      Pattern pattern, TupleName from, int maxSorted, BiPredicate<TupleName, StoredTuple> visitor);

  void describeIn(StoredChannel.Builder record);

  /** Estimates the heap that this takes, beyond the little that every channel does. */
  long heapBytes();

  /**
   * Visits the matching tuples, oldest first. If the slice runs out, returns the age at which to
   * continue.
   */
  default OptionalLong oldestFirst(
      Pattern pattern, long fromAge, Slice slice, Predicate<StoredTuple> visitor) {
    var matches = Patterns.matcher(pattern);
    OptionalLong[] next = {OptionalLong.empty()};
    candidatesByAge(
        pattern,
        fromAge,
        slice.tuplesLeft(),
        stored -> {
          if (slice.isUsedUp()) {
            next[0] = OptionalLong.of(stored.getAge());
            return false;
          }
          slice.spend(stored.getTuple().size());
          return !matches.test(stored.getTuple()) || visitor.test(stored);
        });
    return next[0];
  }

  /** Returns a tuple's record after a change. */
  static StoredTuple changed(
      @Nullable StoredTuple before,
      ByteString tuple,
      long change,
      Position at,
      LongSupplier newAge) {
    long count = change + (before == null ? 0 : before.getCount());
    invariant(count >= 0, "a commit took copies that are not there");
    var after =
        before == null
            ? StoredTuple.newBuilder().setAge(newAge.getAsLong()).setTuple(tuple).setFirstPut(at)
            : before.toBuilder();
    if (before != null && change > 0) {
      after.setLastPut(SerialOrder.later(before.getLastPut(), at));
    }
    return after.setCount(count).build();
  }
}
