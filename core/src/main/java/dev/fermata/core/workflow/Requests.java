package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Operation;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.binding.Shape;
import dev.fermata.core.workflow.matching.Want;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a program asks for into the schema's terms. What makes no sense is refused with an
 * {@link IllegalArgumentException}, which the program gets at the line that asked.
 */
final class Requests {
  /** A longer time is as good as for ever, and could overflow a deadline. */
  private static final Duration LONGEST = Duration.ofDays(365L * 1_000);

  private static final int MOST_NAME_CHARS = 200;

  private Requests() {}

  static ChannelId channel(Channel<?> channel) {
    return Limits.channel(channel.name(), channel.key());
  }

  static ByteString tuple(Record tuple) {
    return Limits.tuple(Encoder.encode(tuple));
  }

  static ByteString message(@Nullable Object value) {
    var json = Encoder.encode(value);
    Budget.MESSAGE_BYTES.check(json.size());
    return json;
  }

  /** None is a number too: a program need not guard against an empty bill. */
  static long copies(long count) {
    return count == 0 ? 0 : Limits.copies(count);
  }

  static Want want(int alternative, Want.Verb verb, Match.Want<?> asked) {
    var channel = asked.pattern().channel();
    return new Want(
        alternative, verb, pattern(asked.pattern()), channel.shared(), copies(asked.copies()));
  }

  /** All of an intent but its key. */
  static Intent.Builder call(Operation<?, ?> operation, Record request) {
    return Intent.newBuilder()
        .setKind(operation.resent() ? Intent.Kind.KEYED : Intent.Kind.ONCE)
        .setService(name(operation.service()))
        .setOperation(name(operation.name()))
        .setRequest(message(request))
        .setTimeoutMillis(millis(operation.timeout()));
  }

  /** Rounds up, so that only a time that is not positive becomes 0. */
  static long millis(Duration duration) {
    if (!duration.isPositive()) {
      return 0;
    }
    return (duration.compareTo(LONGEST) > 0 ? LONGEST : duration.plusNanos(999_999)).toMillis();
  }

  /** It becomes part of a URL. */
  private static String name(String name) {
    boolean fits = !name.isEmpty() && name.length() <= MOST_NAME_CHARS && !name.contains("..");
    for (int i = 0; fits && i < name.length(); i++) {
      char c = name.charAt(i);
      fits = c < 128 && (Character.isLetterOrDigit(c) || "-_./".indexOf(c) >= 0);
    }
    if (!fits) {
      throw new IllegalArgumentException(
          "\"" + name + "\" cannot name a service or an operation. Use letters, digits and -_./");
    }
    return name;
  }

  private static Pattern pattern(dev.fermata.api.Pattern<?> asked) {
    var channel = channel(asked.channel());
    if (asked instanceof dev.fermata.api.Pattern.Exactly<?> exactly) {
      return Patterns.exactly(channel, tuple(exactly.tuple()));
    }
    var pattern = Pattern.newBuilder().setChannel(channel);
    for (var condition : asked.conditions()) {
      var path = List.of(condition.field().split("\\.", -1));
      Shape.checkPath(asked.channel().type(), path);
      pattern.addConditions(test(condition.test()).addAllPath(path));
    }
    return pattern.build();
  }

  private static Condition.Builder test(Is test) {
    return switch (test) {
      case Is.Equal(var value) -> Condition.newBuilder().setEqual(message(value));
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
    if (bound == null) {
      return ByteString.EMPTY;
    }
    // An instant or a duration travels as text, but its text does not sort as it does.
    if (!(bound instanceof String || Json.parse(Encoder.encode(bound)) instanceof Json.Decimal)) {
      throw new IllegalArgumentException("The ends of a range must be numbers or strings.");
    }
    return message(bound);
  }
}
