package dev.fermata.triggers;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Row;
import dev.fermata.core.snapshot.Snapshots;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.triggers.TimeField.Form;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the tuples whose time has passed, in ordinary transactions. As with MongoDB's TTL indexes,
 * the time is a field of the tuple. It goes through the channel in passes, a page in each round, so
 * every key has its turn however many there are.
 */
final class Expiry implements TriggerSpec {
  private static final int MAX_ROWS_AT_ONCE = 256;
  private static final Duration MAX_AFTER = Duration.ofDays(36_500);

  /** Where a pass goes on, and how long its reads have taken. A failover begins a new pass. */
  private record Pass(List<Form> forms, @Nullable String cursor, long readingMillis) {}

  private final TupleSource source;
  private final TimeField field;

  /** How long a tuple outlives its time. */
  private final Duration after;

  /** The channel on which it is put by the same transaction, if any. */
  private final @Nullable String moveTo;

  private @Nullable Pass pass;

  private Expiry(JsonObject spec) {
    source = TupleSource.parse(spec);
    field = TimeField.parse(spec);
    after = spec.has("after") ? duration(spec.text("after")) : Duration.ZERO;
    moveTo = source.destination(spec.optionalText("moveTo"));
  }

  static Expiry parse(JsonObject spec) {
    spec.allowOnly(
        "kind", "channel", "namespace", "key", "match", "field", "unit", "zone", "after", "moveTo");
    return new Expiry(spec);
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
  public TupleSource source() {
    return source;
  }

  @Override
  public void plan(Round round) {
    if (round.holdsMovesTo(moveTo) || (pass == null && round.skipped.holdsUpNextPass())) {
      round.finish(round.pollMillis());
      return;
    }
    var cutoff = Instant.ofEpochMilli(round.nowMillis).minus(after);
    var current = pass == null ? new Pass(field.upTo(cutoff), null, 0) : pass;
    // One tuple that somebody else takes first, or that cannot be moved, fails the whole batch. So
    // batches shrink then, and so does the share of a row's copies, some of which may be taken.
    round.readPage(
        source,
        current.forms().stream().map(this::queryOf).toList(),
        (int) shrunk(MAX_ROWS_AT_ONCE, round.conflicts),
        current.cursor(),
        page -> {
          var next = expire(round, current, page);
          round.afterCommit(() -> pass = next);
          round.finish(
              next == null ? round.pauseAfter(current.readingMillis() + round.elapsedMillis()) : 0);
        });
  }

  /** Returns where the pass goes on once the round has committed, or null at its end. */
  private @Nullable Pass expire(Round round, Pass current, Snapshots.Reading page) {
    long readingMillis = current.readingMillis() + round.elapsedMillis();
    for (int form = 0; form < page.results().size(); form++) {
      var doubt = current.forms().get(form).doubt();
      for (var row : page.results().get(form)) {
        if (doubt != null) {
          round.report(
              "a tuple of key '%s' does not expire, since its '%s' %s."
                  .formatted(row.getKey(), field.path(), doubt));
          return null; // Only forms in doubt are left.
        }
        if (!round.hasRoom()) {
          return new Pass(current.forms(), current.cursor(), readingMillis);
        }
        take(round, row);
      }
    }
    return page.next() == null ? null : new Pass(current.forms(), page.next(), readingMillis);
  }

  private void take(Round round, Row row) {
    if (TupleSource.freeCopies(row) > 0 && !round.skipped.contains(row)) {
      long copies = shrunk(TupleSource.freeCopies(row), round.conflicts);
      round.move(source, row, copies, moveTo);
      round.state.removed = Math.min(round.state.removed + copies, Long.MAX_VALUE / 2);
    }
  }

  private static long shrunk(long whole, int conflicts) {
    return Math.max(1, whole >> Math.min(conflicts, Long.SIZE - 1));
  }

  boolean hasExpired(ByteString tuple, long atMillis) {
    return field.upTo(Instant.ofEpochMilli(atMillis).minus(after)).stream()
        .filter(form -> form.doubt() == null)
        .anyMatch(form -> Patterns.matches(queryOf(form).getPattern(), tuple));
  }

  private Query queryOf(Form form) {
    var query = source.query().toBuilder();
    query.getPatternBuilder().addConditions(form.condition());
    return query.build();
  }
}
