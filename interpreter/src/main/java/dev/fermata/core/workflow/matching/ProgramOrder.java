package dev.fermata.core.workflow.matching;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.tuple.Ordering;
import dev.fermata.core.tuple.RowId;
import dev.fermata.core.tuple.TupleName;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order of a want's tuples as the program reads them. A shard sorts by the stored JSON, even if
 * a tuple's variant does not declare the field. Such a tuple belongs among those without a value,
 * so it can only come too early. The first n tuples are therefore all there once n have come that
 * do not.
 */
final class ProgramOrder {
  private final Pattern pattern;
  private final Fit.@Nullable Filter filter;
  private final Predicate<ByteString> declaresField;

  ProgramOrder(Want want, Fit fit) {
    this.pattern = want.pattern();
    this.filter = fit.filterOf(0);
    this.declaresField = fit.declaresOrderOf(0);
  }

  boolean comesTooEarly(ByteString tuple) {
    return !declaresField.test(tuple)
        && !Ordering.rowIn(pattern, ByteString.EMPTY, tuple).value().equals(Ordering.NO_VALUE);
  }

  RowId placeOf(ByteString key, ByteString tuple) {
    var read = filter == null ? tuple : filter.asRead().apply(tuple);
    var value =
        declaresField.test(read) ? Ordering.rowIn(pattern, key, read).value() : Ordering.NO_VALUE;
    return new RowId(value, key, TupleName.ofTuple(tuple));
  }

  /** Sorts the tuples of one key. */
  List<ByteString> sorted(Collection<ByteString> tuples) {
    return sorted(tuples, tuple -> placeOf(ByteString.EMPTY, tuple));
  }

  /** Computes each place only once. */
  static <T> List<T> sorted(Collection<T> items, Function<T, RowId> placeOf) {
    record Placed<T>(RowId place, T item) {}
    return items.stream()
        .map(item -> new Placed<>(placeOf.apply(item), item))
        .sorted(Comparator.comparing(Placed::place))
        .map(Placed::item)
        .toList();
  }
}
