package dev.fermata.core.space.channel;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.StoredChannel;
import dev.fermata.core.schema.StoredTuple;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tuples of one channel. A visitor says whether to go on, and must not change any. */
sealed interface Contents permits Few, Many {
  long distinct();

  @Nullable StoredTuple find(ByteString tuple);

  /** Changes a tuple's count, and gives it a new age if it had no copies. */
  void change(ByteString tuple, long change, LongSupplier newAge);

  void oldestFirst(Pattern pattern, long fromAge, Predicate<StoredTuple> visitor);

  void candidatesByName(
      Pattern pattern, TupleName from, BiPredicate<TupleName, StoredTuple> visitor);

  void describeIn(StoredChannel.Builder record);

  /** What a tuple's record becomes with a change. */
  static StoredTuple changed(
      @Nullable StoredTuple before, ByteString tuple, long change, LongSupplier newAge) {
    long count = change + (before == null ? 0 : before.getCount());
    invariant(count >= 0, "a commit took copies that are not there");
    long age = before == null ? newAge.getAsLong() : before.getAge();
    return StoredTuple.newBuilder().setAge(age).setTuple(tuple).setCount(count).build();
  }
}
