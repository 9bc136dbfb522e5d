package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.EveryKey;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Ordered;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Sort;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.matching.Want;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a program asks for into the schema's terms. What makes no sense is refused with an
 * {@link IllegalArgumentException}, which the program gets at the line that asked.
 */
final class Requests {
  /** Longer durations are cut to this, since they could overflow a deadline. */
  private static final Duration MAX_DURATION = Duration.ofDays(365L * 1_000);

  private Requests() {}

  static ByteString tuple(Record tuple) {
    return Limits.tuple(Encoder.encodeTuple(tuple));
  }

  static ByteString encoded(@Nullable Object value) {
    return message(Encoder.encode(value));
  }

  static ByteString message(ByteString json) {
    Budget.MESSAGE_BYTES.check(json.size());
    return json;
  }

  /** Checks a number of copies. Zero is allowed, so a program need not special-case it. */
  static long copies(long count) {
    return count == 0 ? 0 : Limits.copies(count);
  }

  static Want want(int alternative, Want.Verb verb, Match.Want<?> asked, ChannelId channel) {
    boolean shared = asked.pattern().channel().shared();
    var literal = literal(asked.pattern(), channel);
    var want = new Want(alternative, verb, literal, shared, copies(asked.copies()));
    return want.translated(typed(asked.pattern(), literal));
  }

  static Want first(Ordered<?> tuples, int limit, ChannelId channel) {
    var asked = tuples.pattern();
    var literal = literal(asked, channel);
    var asWritten =
        Condition.newBuilder()
            .addPath(tuples.field())
            .setSort(Sort.newBuilder().setDescending(tuples.isDescending()));
    var sort = Conditions.sort(asked.channel(), tuples.field(), tuples.isDescending());
    var written = literal.toBuilder().addConditions(asWritten).build();
    return new Want(1, Want.Verb.READ_FIRST, written, asked.channel().shared(), rows(limit))
        .translated(typed(asked, literal).toBuilder().addConditions(sort).build());
  }

  static Want firstOfEveryKey(EveryKey<?> tuples, int limit, ChannelId channel) {
    var verb = Want.Verb.READ_EVERY_KEY;
    var asked = tuples.pattern();
    if (!asked.channel().shared() || asked instanceof dev.fermata.api.Pattern.Exactly) {
      throw new IllegalArgumentException("Get a query of every key from Channels.everyKey().");
    }
    var literal = literal(asked, channel);
    var inOneKey =
        tuples
            .order()
            .map(field -> first(new Ordered<>(asked, field, tuples.isDescending()), limit, channel))
            .orElseGet(
                () ->
                    new Want(1, verb, literal, true, rows(limit))
                        .translated(typed(asked, literal)));
    return new Want(1, verb, inOneKey.pattern(), true, limit, 31 * inOneKey.digest());
  }

  private static int rows(int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("The limit must be at least 1, but is " + limit + ".");
    }
    return limit;
  }

  /** Rounds up, so that only a time that is not positive becomes 0. */
  static long millis(Duration duration) {
    if (!duration.isPositive()) {
      return 0;
    }
    if (duration.compareTo(MAX_DURATION) > 0) {
      return MAX_DURATION.toMillis();
    }
    return 1_000 * duration.toSeconds() + Math.ceilDiv(duration.toNanosPart(), 1_000_000);
  }

  /** The pattern that compares values as their Java types do. */
  private static Pattern typed(dev.fermata.api.Pattern<?> asked, Pattern literal) {
    if (Patterns.isWildcard(literal)) {
      return literal;
    }
    var pattern = Pattern.newBuilder().setChannel(literal.getChannel());
    if (Patterns.isExact(literal)) {
      var conditions = Conditions.exactly(asked.channel(), literal.getExact());
      return conditions.isEmpty() ? literal : pattern.addAllConditions(conditions).build();
    }
    for (var each : asked.conditions()) {
      pattern.addAllConditions(Conditions.where(asked.channel(), each.field(), each.test()));
    }
    return pattern.build();
  }

  /**
   * Returns the pattern exactly as written. Journals hold its digest, so this must never change.
   */
  private static Pattern literal(dev.fermata.api.Pattern<?> asked, ChannelId channel) {
    if (asked instanceof dev.fermata.api.Pattern.Exactly<?> exactly) {
      return Patterns.exactly(channel, tuple(exactly.tuple()));
    }
    var pattern = Pattern.newBuilder().setChannel(channel);
    for (var condition : asked.conditions()) {
      var path = List.of(condition.field().split("\\.", -1));
      Conditions.checkPath(asked.channel().type(), path);
      pattern.addConditions(test(condition.test()).addAllPath(path));
    }
    return pattern.build();
  }

  private static Condition.Builder test(Is test) {
    return switch (test) {
      case Is.Equal(var value) -> Condition.newBuilder().setEqual(encoded(value));
      case Is.Within within ->
          Condition.newBuilder()
              .setRange(
                  Range.newBuilder()
                      .setLow(bound(within.low()))
                      .setLowExcluded(within.lowExcluded())
                      .setHigh(bound(within.high()))
                      .setHighExcluded(within.highExcluded()));
    };
  }

  private static ByteString bound(@Nullable Object bound) {
    return bound == null ? ByteString.EMPTY : encoded(bound);
  }
}
