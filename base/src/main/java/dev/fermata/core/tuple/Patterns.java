package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds and evaluates a {@link Pattern}. Matching tests only the tuple; the caller checks the
 * channel.
 */
public final class Patterns {
  private Patterns() {}

  /** All tuples of all the channels that have this name. */
  public static Query everyKeyOf(String name) {
    var channel = ChannelId.newBuilder().setName(name).build();
    return Query.newBuilder().setPattern(any(channel)).setEveryKey(true).build();
  }

  public static Pattern any(ChannelId channel) {
    return Pattern.newBuilder().setChannel(channel).build();
  }

  public static Pattern exactly(ChannelId channel, ByteString tuple) {
    return Pattern.newBuilder().setChannel(channel).setExact(tuple).build();
  }

  /** The pattern of a {@code match} object: each field that it lists must be equal, as a whole. */
  public static Pattern ofMatch(ChannelId channel, Json match) {
    if (!(match instanceof Json.Fields(var fields))) {
      throw new IllegalArgumentException("A match must be a JSON object.");
    }
    if (fields.size() > Limits.MAX_MATCH_FIELDS) {
      throw new IllegalArgumentException(
          "A match may list " + Limits.MAX_MATCH_FIELDS + " fields at most.");
    }
    var pattern = Pattern.newBuilder().setChannel(channel);
    fields.forEach(
        (name, value) ->
            pattern.addConditions(
                Condition.newBuilder().addPath(name).setEqual(value.canonical())));
    return pattern.build();
  }

  public static boolean isExact(Pattern pattern) {
    return !pattern.getExact().isEmpty();
  }

  /** Whether the pattern's count is its channel's total. */
  public static boolean isWildcard(Pattern pattern) {
    return !isExact(pattern) && !needsScan(pattern);
  }

  /** Whether counting the pattern takes a scan of its channel, or else a counter. */
  public static boolean needsScan(Pattern pattern) {
    return !isExact(pattern) && (pattern.getConditionsCount() > 0 || pattern.hasUnlessHash());
  }

  /** Whether a canonical tuple matches. To try many, make a {@link #matcher} once. */
  public static boolean matches(Pattern pattern, ByteString tuple) {
    return matcher(pattern).test(tuple);
  }

  public static Predicate<ByteString> matcher(Pattern pattern) {
    if (isExact(pattern)) {
      return pattern.getExact()::equals;
    }
    if (pattern.getConditionsCount() == 0) {
      return _ -> true;
    }
    var conditions = conditions(pattern);
    var fields = new Projection();
    pattern.getConditionsList().forEach(condition -> fields.with(condition.getPathList()));
    return tuple -> conditions.test(tuple, fields.of(tuple));
  }

  /** Throws an {@link IllegalArgumentException} if a condition is malformed. */
  public static void checkConditions(Pattern pattern) {
    pattern.getConditionsList().forEach(Patterns::check);
  }

  private static void check(Condition condition) {
    var _ = test(condition);
    Outlines.check(condition.getOutline());
    for (var alternative : condition.getAnyOf().getAlternativesList()) {
      alternative.getConditionsList().forEach(Patterns::check);
    }
  }

  /**
   * Whether a tuple, given with its parsed form, meets all of a pattern's conditions. A condition
   * is parsed only once a tuple has met those before it.
   */
  public static BiPredicate<ByteString, Json> conditions(Pattern pattern) {
    var all = allOf(pattern.getConditionsList());
    var ordering = Ordering.of(pattern);
    return ordering == null
        ? (_, parsed) -> all.test(parsed)
        : (tuple, parsed) -> all.test(parsed) && ordering.isWithinBound(tuple, parsed);
  }

  private static Predicate<Json> allOf(List<Condition> conditions) {
    var tests = new ArrayList<Predicate<Json>>();
    return tuple -> {
      for (int i = 0; i < conditions.size(); i++) {
        if (i == tests.size()) {
          tests.add(test(conditions.get(i)));
        }
        if (!tests.get(i).test(tuple)) {
          return false;
        }
      }
      return true;
    };
  }

  /** What an equality compares: the value at a path, in the normal form of an outline. */
  public record Subject(List<String> path, Outline outline) {
    public static Subject of(Condition equality) {
      return new Subject(equality.getPathList(), equality.getOutline());
    }

    /** Its canonical value in this tuple, if it has one. */
    public @Nullable ByteString in(Json tuple) {
      var value = Outlines.valueAt(tuple, path, outline);
      return value == null ? null : value.canonical();
    }
  }

  /** A tuple that lacks the field meets no condition on it, not even that it be null. */
  private static Predicate<Json> test(Condition condition) {
    if (condition.hasSort()) {
      new Ordering(condition).check();
      return _ -> true;
    }
    Predicate<Json> accepts =
        switch (condition.getTestCase()) {
          case EQUAL -> Json.parse(condition.getEqual())::equals;
          case RANGE -> within(condition.getRange());
          case ONE_OF -> setOf(condition.getOneOf())::contains;
          case SAME_ITEMS -> {
            var wanted = setOf(condition.getSameItems());
            yield value ->
                value instanceof Json.Items(var items) && wanted.equals(Set.copyOf(items));
          }
          case FIELD_COUNT ->
              value ->
                  value instanceof Json.Fields(var all) && all.size() == condition.getFieldCount();
          case ANY_OF -> {
            var alternatives = condition.getAnyOf().getAlternativesList().stream();
            var tests = alternatives.map(it -> allOf(it.getConditionsList())).toList();
            yield value -> tests.stream().anyMatch(it -> it.test(value));
          }
          case SORT, TEST_NOT_SET -> _ -> true;
        };
    return tuple -> {
      var value = Outlines.valueAt(tuple, condition.getPathList(), condition.getOutline());
      return value != null && accepts.test(value);
    };
  }

  private static Set<Json> setOf(Values values) {
    return Set.copyOf(values.getValuesList().stream().map(Json::parse).toList());
  }

  private static Predicate<Json> within(Range range) {
    var order = range.getOrder();
    var between =
        beyond(range.getLow(), order, range.getLowExcluded(), 1)
            .and(beyond(range.getHigh(), order, range.getHighExcluded(), -1));
    return value -> {
      var key = Times.sortKey(value, order);
      return key != null && between.test(key);
    };
  }

  private static Predicate<Json> beyond(
      ByteString bound, Range.Order order, boolean excluded, int direction) {
    if (order == Range.Order.UNRECOGNIZED) {
      throw new IllegalArgumentException("A range has an unknown order.");
    }
    if (bound.isEmpty()) {
      return _ -> true;
    }
    int least = excluded ? 1 : 0;
    return switch (Times.sortKey(Json.parse(bound), order)) {
      case Json.Decimal(var limit) ->
          value -> value instanceof Json.Decimal(var n) && n.compareTo(limit) * direction >= least;
      case Json.Text(var limit) ->
          value -> value instanceof Json.Text(var s) && compare(s, limit) * direction >= least;
      case null, default -> _ -> false;
    };
  }

  /** Compares by code point, which is how UTF-8 sorts in an index. */
  private static int compare(String a, String b) {
    return Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));
  }
}
