package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.api.Is;
import dev.fermata.api.Match;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.RetryPolicy;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.binding.Encoder;
import dev.fermata.core.workflow.binding.HttpRequests;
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

  private static final int MAX_NAME_CHARS = 200;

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

  /** Builds a call's intent, without its key. */
  static Intent.Builder call(Operation<?, ?> operation, Record request) {
    var _ = name(HttpRequests.withoutPlaceholders(operation.name()));
    var sent = HttpRequests.encode(operation, request);
    var intent =
        Intent.newBuilder()
            .setKind(operation.resent() ? Intent.Kind.KEYED : Intent.Kind.ONCE)
            .setService(name(operation.service()))
            .setOperation(operation.name())
            .setQuestion(operation.isQuestion())
            .setRequest(message(sent.body()))
            .setTimeoutMillis(millis(operation.timeout()))
            .setKeepsTimeout(operation.timeout().isPositive());
    if (sent.http().getSerializedSize() > 0) {
      intent.setHttp(sent.http());
    }
    var options = operation.options();
    if (!options.onCancel().isEmpty()) {
      intent.setOnCancel(name(options.onCancel()));
    }
    if (!options.keys().lifetime().equals(Operation.Keys.STANDARD.lifetime())) {
      intent.setKeyLifetimeMillis(millis(options.keys().lifetime()));
    }
    options
        .keys()
        .business()
        .ifPresent(
            key ->
                intent
                    .setSharedKey(true)
                    .setBusinessKey(true)
                    .setIdempotencyKey(businessKey(operation, key.apply(request))));
    return options.retry().equals(Retry.standard())
        ? intent
        : intent.setRetry(policy(options.retry()));
  }

  /** Services remember what this returns, so it must never change. */
  private static String businessKey(Operation<?, ?> operation, @Nullable Object key) {
    var json = key == null ? Json.Literal.NULL : Json.parse(encoded(key));
    if (json == Json.Literal.NULL || json.equals(new Json.Text(""))) {
      throw new IllegalArgumentException(
          "The business key of a call of %s/%s is null or empty."
              .formatted(operation.service(), operation.name()));
    }
    var scope = operation.service() + " " + operation.options().method() + " " + operation.name();
    return IdempotencyKeys.of(ByteString.copyFromUtf8(scope + " ").concat(json.canonical()));
  }

  private static RetryPolicy.Builder policy(Retry retry) {
    var policy = RetryPolicy.newBuilder().setAttempts(retry.attempts());
    if (!retry.statuses().isEmpty()) {
      policy.addAllStatuses(retry.statuses());
    }
    if (!retry.firstBackoff().equals(Retry.standard().firstBackoff())) {
      policy.setFirstBackoffMillis(millis(retry.firstBackoff()));
    }
    if (!retry.longestBackoff().equals(Retry.standard().longestBackoff())) {
      policy.setLongestBackoffMillis(millis(retry.longestBackoff()));
    }
    return policy;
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

  /** Checks the name of a service or an operation, which becomes part of a URL. */
  private static String name(String name) {
    boolean fits = !name.isEmpty() && name.length() <= MAX_NAME_CHARS && !name.contains("..");
    for (int i = 0; fits && i < name.length(); i++) {
      char c = name.charAt(i);
      fits = c < 128 && (Character.isLetterOrDigit(c) || "-_./:".indexOf(c) >= 0);
    }
    if (!fits) {
      throw new IllegalArgumentException(
          "\"" + name + "\" cannot name a service or an operation. Use letters, digits and -_./:");
    }
    return name;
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
