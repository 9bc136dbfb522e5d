package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.TakeOutline;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Outlines;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.matching.Want;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The one built-in program. It counts the tuples that must be absent, makes one join of its reads
 * and takes that never blocks, and then makes its puts.
 */
record Transaction(List<Want> absent, List<Want> takes, List<Delta> puts) {
  static final String NO_MATCH = "no-match";
  private static final Json ANY_TUPLE = new Json.Fields(Collections.emptySortedMap());

  /** A hash map would take quadratic time over tuples that were chosen to have equal hashes. */
  private static final Comparator<Delta> BY_TUPLE =
      Comparator.comparing((Delta put) -> put.getChannel().getKey())
          .thenComparing(put -> put.getChannel().getName())
          .thenComparing(Delta::getTuple, ByteString.unsignedLexicographicalComparator());

  /** Throws an {@link IllegalArgumentException} that says what is wrong, and where. */
  static Transaction parse(ByteString input) {
    var body = fields(Json.parse(input), "take", "put", "read", "absent");
    var transaction = new Transaction(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    forEach(body, "take", op -> transaction.takes.add(want(Want.Verb.TAKE, op)));
    forEach(body, "read", op -> transaction.takes.add(want(Want.Verb.READ, op)));
    forEach(body, "absent", op -> transaction.absent.add(want(Want.Verb.COUNT, op).whetherAny()));
    forEach(body, "put", op -> transaction.puts.add(put(op)));
    long mostCopies = transaction.puts.stream().mapToLong(Delta::getChange).max().orElse(1);
    if (transaction.puts.size() > Limits.MAX_COPIES / mostCopies) {
      checkSumsOfEqualPuts(body);
    }
    return transaction;
  }

  /** Sorts all puts, so it is skipped when their counts are too small to exceed the limit. */
  private static void checkSumsOfEqualPuts(Map<String, Json> body) {
    var sums = new TreeMap<Delta, Long>(BY_TUPLE);
    forEach(
        body,
        "put",
        op -> {
          var put = put(op);
          Limits.copies(sums.merge(put, put.getChange(), Long::sum));
        });
  }

  /** Lets the takes that these outlines describe find their records in any spelling. */
  Transaction readAs(List<TakeOutline> outlines) {
    if (outlines.isEmpty()) {
      return this;
    }
    var typed = new ArrayList<>(takes);
    for (var each : outlines) {
      each.getTakesList().forEach(i -> typed.set(i, readAs(takes.get(i), each.getOutline())));
    }
    return new Transaction(absent, typed, puts);
  }

  private static Want readAs(Want take, Outline outline) {
    var fields = new TreeMap<String, Json>();
    for (var condition : take.pattern().getConditionsList()) {
      fields.put(condition.getPath(0), Json.parse(condition.getEqual()));
    }
    if (fields.isEmpty()) {
      return take;
    }
    var normal = Outlines.normal(new Json.Fields(fields), outline);
    var equal = Condition.newBuilder().setEqual(normal.canonical()).setOutline(outline);
    return take.translated(
        take.pattern().toBuilder().clearConditions().addConditions(equal).build());
  }

  Routine runOn(Interpreter interpreter) {
    boolean byBytes = isOfATrigger();
    return new Routine() {
      private int counted;
      private boolean joined = takes.isEmpty();

      @Override
      public Step start() {
        if (counted < absent.size()) {
          return await(List.of(absent.get(counted++)), Wait.Form.COUNT);
        }
        if (!joined) {
          joined = true;
          return await(takes, Wait.Form.WHETHER);
        }
        puts.forEach(
            put -> interpreter.put(put.getChannel(), true, put.getTuple(), put.getChange()));
        return new Step.Returned(null);
      }

      @Override
      public Step resume(Reply found) {
        if (!found.equals(new Reply.Value(true)) && !found.equals(new Reply.Value(0L))) {
          throw new Stop(NO_MATCH, "");
        }
        return start();
      }

      private Step await(List<Want> wants, Wait.Form form) {
        var compared = byBytes ? wants : wants.stream().map(Transaction::byValue).toList();
        interpreter.await(new Wait.Matching(compared, List.of(), form, false, null));
        return new Step.Suspended();
      }

      @Override
      public Location location() {
        return new Location("the transaction", 0);
      }
    };
  }

  private static Want want(Want.Verb verb, Json json) {
    var op = fields(json, "channel", "key", "match", "count", "exactly");
    var exactly = op.get("exactly");
    if (exactly != null && op.containsKey("match")) {
      throw new IllegalArgumentException("Give \"match\" or \"exactly\", but not both.");
    }
    if (verb == Want.Verb.COUNT && op.containsKey("count")) {
      throw new IllegalArgumentException("What is absent has no count.");
    }
    var pattern =
        exactly == null
            ? Patterns.ofMatch(channel(op), op.getOrDefault("match", ANY_TUPLE))
            : Patterns.exactly(channel(op), Limits.tuple(exactly));
    return new Want(1, verb, pattern, true, count(op));
  }

  /**
   * Tuples that differ only in a number's scale are stored apart, but a read shows them as one. So
   * a client's {@code exactly} compares by value.
   */
  private static Want byValue(Want want) {
    var tuple =
        Patterns.isExact(want.pattern()) ? Json.parse(want.pattern().getExact()) : ANY_TUPLE;
    if (!Conditions.hasNumber(tuple)) {
      return want;
    }
    var equal = Condition.newBuilder().setEqual(tuple.canonical());
    // This outline changes no value, but may have a spare index.
    equal.getOutlineBuilder().addTypesBuilder();
    return want.translated(want.pattern().toBuilder().clearExact().addConditions(equal).build());
  }

  /** A trigger names the stored bytes of the tuple that it moves, and must take no other. */
  private boolean isOfATrigger() {
    return takes.stream()
        .anyMatch(it -> it.takes() && it.channel().getName().startsWith(Limits.TRIGGER_CHANNELS));
  }

  private static Delta put(Json json) {
    var op = fields(json, "channel", "key", "tuple", "count");
    return Delta.newBuilder()
        .setChannel(channel(op))
        .setTuple(Limits.tuple(op.getOrDefault("tuple", Json.Literal.NULL)))
        .setChange(count(op))
        .build();
  }

  private static void forEach(Map<String, Json> body, String name, Consumer<Json> action) {
    if (!(body.getOrDefault(name, new Json.Items(List.of())) instanceof Json.Items(var ops))) {
      throw new IllegalArgumentException("\"" + name + "\" must be an array.");
    }
    for (int i = 0; i < ops.size(); i++) {
      try {
        action.accept(ops.get(i));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(name + "[" + i + "]: " + e.getMessage(), e);
      }
    }
  }

  private static Map<String, Json> fields(Json json, String... known) {
    if (!(json instanceof Json.Fields(var fields))) {
      throw new IllegalArgumentException(
          "Expected an object with the fields " + List.of(known) + ".");
    }
    for (var name : fields.keySet()) {
      if (!List.of(known).contains(name)) {
        throw new IllegalArgumentException(
            "\"" + name + "\" is not one of " + List.of(known) + ".");
      }
    }
    return fields;
  }

  private static ChannelId channel(Map<String, Json> op) {
    if (op.get("channel") instanceof Json.Text(var name)
        && op.get("key") instanceof Json.Text(var key)) {
      return Limits.channel(name, key);
    }
    throw new IllegalArgumentException("\"channel\" and \"key\" must both be strings.");
  }

  private static long count(Map<String, Json> op) {
    if (op.getOrDefault("count", new Json.Decimal(BigDecimal.ONE))
            instanceof Json.Decimal(var count)
        && count.stripTrailingZeros().scale() <= 0
        && count.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
      return Limits.copies(count.longValue());
    }
    throw new IllegalArgumentException("A count must be a whole number from 1 to 2^53.");
  }
}
