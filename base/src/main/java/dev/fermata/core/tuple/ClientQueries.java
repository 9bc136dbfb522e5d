package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Sort;
import dev.fermata.core.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@code match}, {@code where} and {@code order} of a client's query into a pattern.
 * Whatever it does not understand is an {@link IllegalArgumentException}.
 */
public final class ClientQueries {
  private static final List<String> TESTS =
      List.of("equal", "atLeast", "above", "atMost", "below", "between");

  /** The names under which other query languages have those tests. */
  private static final Set<String> FOREIGN_TESTS = Set.of("gt", "gte", "lt", "lte");

  private static final int MAX_FIELD_CHARS = 1_024;
  private static final ByteString QUOTE = ByteString.copyFromUtf8("\"");
  private static final Range.Order ORDER = Range.Order.UNTYPED_IN_UTC;
  private static final int FORMAT_OF_ORDER = 12;

  private ClientQueries() {}

  /** A query with a range and no order gets that of the range's field, which an index can serve. */
  public static Pattern pattern(
      ChannelId channel, @Nullable Json match, @Nullable Json where, @Nullable String order) {
    var pattern = (match == null ? Patterns.any(channel) : matching(channel, match)).toBuilder();
    if (where != null) {
      fieldsOf(where, "'where' must be an object, such as {\"placed\": {\"atLeast\": 5}}.")
          .forEach((field, tests) -> pattern.addAllConditions(conditions(field, tests)));
    }
    if (pattern.getConditionsCount() > Limits.MAX_MATCH_FIELDS) {
      throw new IllegalArgumentException(
          "A query may have " + Limits.MAX_MATCH_FIELDS + " conditions at most.");
    }
    var timed = comparingTimes(pattern.build()).toBuilder();
    if (order != null) {
      boolean descends = order.startsWith("-");
      timed.addConditions(sort(path(order.substring(descends ? 1 : 0)), descends));
    } else {
      var range = pattern.getConditionsList().stream().filter(Condition::hasRange).findFirst();
      range.ifPresent(it -> timed.addConditions(sort(it.getPathList(), false)));
    }
    return timed.build();
  }

  /**
   * Lets each equality with a time compare as a workflow's does for the type that it is written as.
   * It stays an equality, so that indexes and claims find it by its value.
   */
  public static Pattern comparingTimes(Pattern written) {
    Pattern.Builder timed = null;
    for (int i = 0; i < written.getConditionsCount(); i++) {
      var condition = written.getConditions(i);
      var text = textComparedBy(condition);
      var kind = text == null ? null : Times.kindOf(text);
      if (text != null && kind != null) {
        timed = timed == null ? written.toBuilder() : timed;
        var equality = timed.getConditionsBuilder(i);
        equality.setEqual(new Json.Text(Times.normal(text, kind)).canonical());
        equality.getOutlineBuilder().addTypesBuilder().setKind(kind);
      }
    }
    return timed == null ? written : timed.build();
  }

  private static @Nullable String textComparedBy(Condition condition) {
    return condition.getEqual().startsWith(QUOTE)
            && !condition.hasOutline()
            && Json.parse(condition.getEqual()) instanceof Json.Text(var text)
        ? text
        : null;
  }

  /** Whether all nodes know the order of clients' queries. Until then they get the earlier one. */
  public static boolean isOrderOn(View view) {
    return Formats.isOn(FORMAT_OF_ORDER, view);
  }

  /** Whether some node may have seen it switched on already. */
  public static boolean mayOrderBeOn(View view) {
    return view.getRequiredFormat() >= FORMAT_OF_ORDER;
  }

  /** The same query for nodes of format 11. */
  public static Query inEarlierOrder(Query query) {
    if (!Ordering.isIn(query.getPattern())) {
      return query;
    }
    var earlier = query.toBuilder();
    earlier.getPatternBuilder().clearConditions();
    query
        .getPattern()
        .getConditionsList()
        .forEach(it -> earlier.getPatternBuilder().addConditions(inEarlierOrder(it)));
    return earlier.build();
  }

  public static Condition inEarlierOrder(Condition condition) {
    var earlier = condition.toBuilder();
    if (condition.getRange().getOrder() == ORDER) {
      earlier.getRangeBuilder().setOrder(Range.Order.UNTYPED);
    } else if (condition.getSort().getOrder() == ORDER) {
      earlier.getSortBuilder().setOrder(Range.Order.UNTYPED);
    }
    return earlier.build();
  }

  /** The order of a field whose type is not known. */
  public static Condition sort(List<String> path, boolean descends) {
    var sort = Sort.newBuilder().setOrder(ORDER).setDescending(descends);
    return Condition.newBuilder().addAllPath(path).setSort(sort).build();
  }

  /** Refuses a test that was written as a value, since it would silently match nothing. */
  private static Pattern matching(ChannelId channel, Json match) {
    var pattern = Patterns.ofMatch(channel, match);
    fieldsOf(match, "")
        .forEach(
            (field, value) -> {
              if (value instanceof Json.Fields(var inner)
                  && !inner.isEmpty()
                  && inner.keySet().stream().allMatch(ClientQueries::namesATest)
                  && !field.contains(".")) {
                throw new IllegalArgumentException(
                    """
                    'match' only compares for equality, but its '%.100s' looks like a condition. \
                    Put that under 'where', whose tests are %s. To match that very object, use \
                    "equal" there."""
                        .formatted(field, TESTS));
              }
            });
    return pattern;
  }

  private static boolean namesATest(String name) {
    return TESTS.contains(name) || FOREIGN_TESTS.contains(name) || name.startsWith("$");
  }

  private static List<Condition> conditions(String field, Json tests) {
    var problem =
        "The condition on '%.100s' must be an object with one or more of %s."
            .formatted(field, TESTS);
    var named = fieldsOf(tests, problem);
    if (named.isEmpty()) {
      throw new IllegalArgumentException(problem);
    }
    var conditions = new ArrayList<Condition>();
    var bounds = new ArrayList<Json>();
    for (var test : named.entrySet()) {
      var condition = Condition.newBuilder().addAllPath(path(field));
      var value = test.getValue();
      if (!TESTS.contains(test.getKey())) {
        throw new IllegalArgumentException("%s It has '%.100s'.".formatted(problem, test.getKey()));
      } else if (test.getKey().equals("equal")) {
        condition.setEqual(value.canonical());
      } else if (!test.getKey().equals("between")) {
        condition.setRange(range(test.getKey(), value));
        bounds.add(value);
      } else if (value instanceof Json.Items(var ends) && ends.size() == 2) {
        condition.setRange(range("atLeast", ends.getFirst()).setHigh(ends.getLast().canonical()));
        bounds.addAll(ends);
      } else {
        throw new IllegalArgumentException("'between' must be a list of its two ends.");
      }
      conditions.add(condition.build());
    }
    if (!bounds.stream().allMatch(Json.Decimal.class::isInstance)
        && !bounds.stream().allMatch(Json.Text.class::isInstance)) {
      throw new IllegalArgumentException(
          "The bounds of '%.100s' must be all numbers or all strings.".formatted(field));
    }
    return conditions;
  }

  private static Range.Builder range(String test, Json bound) {
    var range = Range.newBuilder().setOrder(ORDER);
    return test.equals("atLeast") || test.equals("above")
        ? range.setLow(bound.canonical()).setLowExcluded(test.equals("above"))
        : range.setHigh(bound.canonical()).setHighExcluded(test.equals("below"));
  }

  private static List<String> path(String field) {
    var path = List.of(field.split("\\.", -1));
    if (field.length() > MAX_FIELD_CHARS || path.contains("")) {
      throw new IllegalArgumentException(
          "'%.100s' names no field. Write it like \"placed\" or \"address.city\", in at most %d"
                  .formatted(field, MAX_FIELD_CHARS)
              + " characters.");
    }
    return path;
  }

  private static Map<String, Json> fieldsOf(Json object, String otherwise) {
    if (object instanceof Json.Fields(var fields)) {
      return fields;
    }
    throw new IllegalArgumentException(otherwise);
  }
}
