package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Key;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a pattern lists its tuples, if its last condition is a {@code Sort}. It turns
 * a field's value into bytes that sort as the value does. Stored indexes and claims hold those
 * bytes, so they must never change.
 *
 * <p>Numbers come first, then strings, and then false and true. A descending order reverses that.
 * In both, the tuples that have none of those in the field come last. No value's bytes begin with
 * another's.
 */
public final class Ordering {
  /** The values from one up to, but without, another. */
  public record Span(ByteString from, ByteString to) {}

  private static final Comparator<ByteString> BYTES =
      ByteString.unsignedLexicographicalComparator();

  private static final int NEGATIVE = 1;
  private static final int ZERO = 2;
  private static final int POSITIVE = 3;
  private static final int TEXT = 4;
  private static final int FALSE = 5;
  private static final int TRUE = 6;

  /** What a tuple without a value is sorted by. It comes after all values. */
  public static final ByteString NO_VALUE = one(0xff);

  private final Condition sort;

  public Ordering(Condition sort) {
    this.sort = sort;
  }

  /** Returns null if the pattern has no order. */
  public static @Nullable Ordering of(Pattern pattern) {
    return isIn(pattern) ? new Ordering(pattern.getConditionsList().getLast()) : null;
  }

  public static boolean isIn(Pattern pattern) {
    return pattern.getConditionsCount() > 0 && pattern.getConditionsList().getLast().hasSort();
  }

  /** The same tuples as an ordered pattern has without its bound, in no order. */
  public static Pattern without(Pattern ordered) {
    return ordered.toBuilder().removeConditions(ordered.getConditionsCount() - 1).build();
  }

  /** The tuples of an ordered pattern up to this row, which is included. */
  public static Pattern upTo(Pattern ordered, RowId last) {
    var bounded = ordered.toBuilder();
    bounded
        .getConditionsBuilder(ordered.getConditionsCount() - 1)
        .getSortBuilder()
        .setLastValue(last.value())
        .setLastName(last.name().bytes());
    return bounded.build();
  }

  /** The order by itself, without any bound. */
  public Condition unbounded() {
    return sort.toBuilder()
        .setSort(sort.getSort().toBuilder().clearLastValue().clearLastName().clearComponent())
        .build();
  }

  /** Whether the row comes after the last one that the pattern matches in its channel. */
  public boolean isBeyondBound(RowId row) {
    var bound = sort.getSort();
    return !bound.getLastValue().isEmpty()
        && new RowId(bound.getLastValue(), row.key(), new TupleName(bound.getLastName()))
            .isBefore(row);
  }

  /** A row's place among those of any pattern. Without an order that is by key and name. */
  public static RowId rowIn(Pattern pattern, ByteString key, ByteString tuple) {
    var ordering = of(pattern);
    return ordering == null ? new RowId(key, TupleName.ofTuple(tuple)) : ordering.rowOf(key, tuple);
  }

  public RowId rowOf(ByteString key, ByteString tuple) {
    var json = new Projection().with(sort.getPathList()).of(tuple);
    return new RowId(valueIn(json), key, TupleName.ofTuple(tuple));
  }

  public ByteString valueIn(Json tuple) {
    var value = Outlines.valueAt(tuple, sort.getPathList(), sort.getOutline());
    var key = value == null ? null : sortKey(value);
    return key == null ? NO_VALUE : bytesOf(key);
  }

  boolean isWithinBound(ByteString tuple, Json parsed) {
    var bound = sort.getSort();
    if (bound.getLastValue().isEmpty()) {
      return true;
    }
    int order = BYTES.compare(valueIn(parsed), bound.getLastValue());
    return order == 0
        ? BYTES.compare(TupleName.ofTuple(tuple).bytes(), bound.getLastName()) <= 0
        : order < 0;
  }

  /** The values that the pattern's ranges on the same field leave. */
  public Span spanOf(Pattern pattern) {
    var from = ByteString.EMPTY;
    var to = after(NO_VALUE);
    for (var condition : pattern.getConditionsList()) {
      if (condition.hasRange() && isOfSameField(condition)) {
        var range = condition.getRange();
        for (var span :
            List.of(
                spanOf(range.getLow(), range.getLowExcluded(), true),
                spanOf(range.getHigh(), range.getHighExcluded(), false))) {
          from = BYTES.compare(span.from, from) > 0 ? span.from : from;
          to = BYTES.compare(span.to, to) < 0 ? span.to : to;
        }
      }
    }
    return new Span(from, to);
  }

  private boolean isOfSameField(Condition range) {
    return range.getPathList().equals(sort.getPathList())
        && range.getOutline().equals(sort.getOutline())
        && range.getRange().getOrder() == sort.getSort().getOrder()
        && sort.getSort().getRanksCount() == 0;
  }

  /** A number bounds only numbers, and a string only strings. */
  private Span spanOf(ByteString bound, boolean excluded, boolean isLow) {
    var key = bound.isEmpty() ? null : sortKey(Json.parse(bound));
    if (!(key instanceof Json.Decimal || key instanceof Json.Text)) {
      return new Span(ByteString.EMPTY, after(NO_VALUE));
    }
    boolean descends = sort.getSort().getDescending();
    int lowest = key instanceof Json.Text ? TEXT : NEGATIVE;
    int highest = key instanceof Json.Text ? TEXT : POSITIVE;
    var value = bytesOf(key);
    return isLow != descends
        ? new Span(excluded ? after(value) : value, one((descends ? ~lowest : highest) + 1))
        : new Span(one(descends ? ~highest : lowest), excluded ? value : after(value));
  }

  private @Nullable Json sortKey(Json value) {
    var ranks = sort.getSort().getRanksList();
    if (ranks.isEmpty()) {
      return Times.sortKey(value, sort.getSort().getOrder());
    }
    int rank = value instanceof Json.Text(var text) ? ranks.indexOf(text) : -1;
    return rank < 0 ? null : new Json.Decimal(BigDecimal.valueOf(rank));
  }

  private ByteString bytesOf(Json key) {
    var ascending =
        switch (key) {
          case Json.Decimal(var number) -> bytesOf(number);
          case Json.Text(var text) -> Key.of(TEXT).and(text).bytes();
          case Json.Literal.FALSE -> new byte[] {FALSE};
          case Json.Literal.TRUE -> new byte[] {TRUE};
          default -> null;
        };
    if (ascending == null) {
      return NO_VALUE;
    }
    return ByteString.copyFrom(sort.getSort().getDescending() ? invert(ascending, 0) : ascending);
  }

  /** The sign, the power of ten, and then the digits. So no number is rounded. */
  private static byte[] bytesOf(BigDecimal number) {
    if (number.signum() == 0) {
      return new byte[] {ZERO};
    }
    var plain = number.abs().stripTrailingZeros();
    long exponent = (long) plain.precision() - plain.scale();
    var bytes =
        Key.of(number.signum() < 0 ? NEGATIVE : POSITIVE)
            .and(exponent ^ Long.MIN_VALUE)
            .and(plain.unscaledValue().toString().getBytes(US_ASCII))
            .bytes();
    return number.signum() < 0 ? invert(bytes, 1) : bytes;
  }

  private static byte[] invert(byte[] bytes, int from) {
    var inverted = bytes.clone();
    for (int i = from; i < bytes.length; i++) {
      inverted[i] = (byte) ~bytes[i];
    }
    return inverted;
  }

  private static ByteString after(ByteString value) {
    return value.concat(one(0));
  }

  private static ByteString one(int value) {
    return ByteString.copyFrom(new byte[] {(byte) value});
  }

  /** Throws an {@link IllegalArgumentException} if the order is malformed. */
  void check() {
    if (sort.getSort().getOrder() == Range.Order.UNRECOGNIZED) {
      throw new IllegalArgumentException("A sort has an unknown order.");
    }
  }
}
