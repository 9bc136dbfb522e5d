package dev.fermata.core.trigger;

import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Range;
import dev.fermata.core.tuple.Json;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the tuples whose time has passed, in ordinary transactions. As with MongoDB's TTL indexes,
 * the time is a field of the tuple: an ISO 8601 instant, or milliseconds since 1970.
 *
 * @param field its name, or a path such as {@code terms.until}
 * @param after how long a tuple outlives that time
 * @param moveTo the channel on which it is put by the same transaction, if any
 */
record Expiry(TupleSource source, String field, Duration after, @Nullable String moveTo)
    implements TriggerSpec {

  private static final int MAX_ROWS_AT_ONCE = 256;
  private static final Duration MAX_AFTER = Duration.ofDays(36_500);

  static Expiry parse(JsonObject spec) {
    spec.allowOnly("kind", "channel", "key", "match", "field", "after", "moveTo");
    var source = TupleSource.parse(spec);
    return new Expiry(
        source,
        spec.text("field"),
        spec.has("after") ? duration(spec.text("after")) : Duration.ZERO,
        source.destination(spec.optionalText("moveTo")));
  }

  private static Duration duration(String text) {
    var rule = "'after' must be an ISO 8601 duration of at most 100 years, such as PT15M or P30D.";
    try {
      var duration = Duration.parse(text);
      if (duration.isNegative() || duration.compareTo(MAX_AFTER) > 0) {
        throw new IllegalArgumentException(rule);
      }
      return duration;
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(rule, e);
    }
  }

  @Override
  public void plan(Round round) {
    var cutoff = Instant.ofEpochMilli(round.nowMillis).minus(after);
    // One tuple that somebody else takes first, or that cannot be moved, fails the whole batch. So
    // batches shrink then, and so does the share of a row's copies, some of which may be taken.
    long batch = shrunk(MAX_ROWS_AT_ONCE, round.conflicts);
    round.scan(
        List.of(
            upTo(new Json.Text(cutoff.toString()), Range.Order.INSTANT),
            upTo(new Json.Decimal(BigDecimal.valueOf(cutoff.toEpochMilli())), Range.Order.NATURAL)),
        (int) batch,
        row -> {
          if (round.failedMoves.contains(row)) {
            return true;
          }
          long copies = shrunk(row.getCount(), round.conflicts);
          round.move(source.channel(), row, copies, moveTo);
          round.state.removed = Math.min(round.state.removed + copies, Long.MAX_VALUE / 2);
          return round.moves() < batch && round.hasRoom();
        });
  }

  private static long shrunk(long whole, int conflicts) {
    return Math.max(1, whole >> Math.min(conflicts, Long.SIZE - 1));
  }

  private Query upTo(Json high, Range.Order order) {
    var range = Range.newBuilder().setHigh(high.canonical()).setOrder(order);
    var query = source.query().toBuilder();
    var path = List.of(field.split("\\.", -1));
    query
        .getPatternBuilder()
        .addConditions(Condition.newBuilder().addAllPath(path).setRange(range));
    return query.build();
  }
}
