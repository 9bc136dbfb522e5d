package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Step;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.TakeOutline;
import dev.fermata.core.tuple.ChannelUse;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.ClientQueries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.tuple.Outlines;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.binding.Conditions;
import dev.fermata.core.workflow.matching.Want;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The one built-in program. It counts the tuples that must be absent, makes one join of its reads
 * and takes that never blocks, and then makes its puts.
 */
record Transaction(List<Want> absent, List<Want> takes, List<Delta> puts) {
  static final String NO_MATCH = "no-match";
  private static final List<String> VERBS = List.of("take", "put", "read", "absent");
  private static final List<String> OF_A_WANT =
      List.of("channel", "key", "match", "count", "exactly", "namespace");
  private static final List<String> OF_A_PUT =
      List.of("channel", "key", "tuple", "count", "namespace");
  private static final Json ANY_TUPLE = new Json.Fields(Collections.emptySortedMap());

  /** A hash map would take quadratic time over tuples that were chosen to have equal hashes. */
  private static final Comparator<Delta> BY_TUPLE =
      Comparator.comparing((Delta put) -> put.getChannel().getKey())
          .thenComparing(put -> put.getChannel().getName())
          .thenComparing(Delta::getTuple, ByteString.unsignedLexicographicalComparator());

  /** Throws an {@link IllegalArgumentException} that says what is wrong, and where. */
  static Transaction parse(Namespace namespace, ByteString input) {
    var body = Part.of(namespace, JsonText.of(input), JsonText.ROOT, VERBS);
    var transaction = new Transaction(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    body.forEach("take", OF_A_WANT, op -> transaction.takes.add(want(Want.Verb.TAKE, op)));
    body.forEach("read", OF_A_WANT, op -> transaction.takes.add(want(Want.Verb.READ, op)));
    body.forEach(
        "absent", OF_A_WANT, op -> transaction.absent.add(want(Want.Verb.COUNT, op).whetherAny()));
    body.forEach("put", OF_A_PUT, op -> transaction.puts.add(put(op)));
    long mostCopies = transaction.puts.stream().mapToLong(Delta::getChange).max().orElse(1);
    if (transaction.puts.size() > Limits.MAX_COPIES / mostCopies) {
      checkSumsOfEqualPuts(body);
    }
    return transaction;
  }

  /** Sorts all puts, so it is skipped when their counts are too small to exceed the limit. */
  private static void checkSumsOfEqualPuts(Part body) {
    var sums = new TreeMap<Delta, Long>(BY_TUPLE);
    body.forEach(
        "put",
        OF_A_PUT,
        op -> {
          var put = put(op);
          Limits.copies(sums.merge(put, put.getChange(), Long::sum));
        });
  }

  /** The keys of all its channels. */
  Stream<String> keys() {
    var wanted = Stream.concat(absent.stream(), takes.stream()).map(Want::channel);
    return Stream.concat(wanted, puts.stream().map(Delta::getChannel)).map(ChannelId::getKey);
  }

  /** What it does with channels that are not this namespace's own. */
  List<ChannelUse> usesOutside(Namespace namespace) {
    var uses = new LinkedHashSet<ChannelUse>(0);
    for (var wants : List.of(takes, absent)) {
      for (var want : wants) {
        if (!namespace.owns(want.channel().getName())) {
          uses.add(
              new ChannelUse(want.channel().getName(), want.takes() ? Right.TAKE : Right.READ));
        }
      }
    }
    for (var put : puts) {
      if (!namespace.owns(put.getChannel().getName())) {
        uses.add(new ChannelUse(put.getChannel().getName(), Right.PUT));
      }
    }
    return List.copyOf(uses);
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

  private static Want want(Want.Verb verb, Part op) {
    if (op.has("exactly") && op.has("match")) {
      throw new IllegalArgumentException("Give \"match\" or \"exactly\", but not both.");
    }
    if (verb == Want.Verb.COUNT && op.has("count")) {
      throw new IllegalArgumentException("What is absent has no count.");
    }
    var pattern =
        op.has("exactly")
            ? Patterns.exactly(op.channel(), op.tuple("exactly"))
            : Patterns.ofMatch(op.channel(), op.has("match") ? op.tree("match") : ANY_TUPLE);
    return new Want(1, verb, pattern, true, op.count());
  }

  /**
   * Tuples that differ only in a number's scale are stored apart, but a read shows them as one. So
   * a client's {@code exactly} compares by value, and so does a {@code match} on a time.
   */
  private static Want byValue(Want want) {
    if (!Patterns.isExact(want.pattern())) {
      return want.translated(ClientQueries.comparingTimes(want.pattern()));
    }
    var tuple = Json.parse(want.pattern().getExact());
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
        .anyMatch(
            it ->
                it.takes()
                    && Namespace.localName(it.channel().getName())
                        .startsWith(Limits.TRIGGER_CHANNELS));
  }

  private static Delta put(Part op) {
    return Delta.newBuilder()
        .setChannel(op.channel())
        .setTuple(op.tuple("tuple"))
        .setChange(op.count())
        .build();
  }

  /** An object of the input: the whole of it, or one operation. */
  private record Part(Namespace user, JsonText json, int object) {
    static Part of(Namespace user, JsonText json, int value, List<String> known) {
      if (json.kind(value) != JsonText.Kind.OBJECT) {
        throw new IllegalArgumentException("Expected an object with the fields " + known + ".");
      }
      var unknown = json.fieldBesides(value, known);
      if (unknown != null) {
        throw new IllegalArgumentException("\"" + unknown + "\" is not one of " + known + ".");
      }
      return new Part(user, json, value);
    }

    boolean has(String name) {
      return json.field(object, name) != JsonText.ABSENT;
    }

    Json tree(String name) {
      return json.tree(json.field(object, name));
    }

    ByteString tuple(String name) {
      return Limits.tuple(json.withScale(json.field(object, name)));
    }

    void forEach(String name, List<String> known, Consumer<Part> action) {
      int ops = json.field(object, name);
      if (ops == JsonText.ABSENT) {
        return;
      }
      if (json.kind(ops) != JsonText.Kind.ARRAY) {
        throw new IllegalArgumentException("\"" + name + "\" must be an array.");
      }
      for (int i = 0, op = ops + 1; op < json.after(ops); i++, op = json.after(op)) {
        try {
          action.accept(of(user, json, op, known));
        } catch (IllegalArgumentException e) {
          throw new IllegalArgumentException(name + "[" + i + "]: " + e.getMessage(), e);
        }
      }
    }

    ChannelId channel() {
      if (tree("channel") instanceof Json.Text(var name)
          && tree("key") instanceof Json.Text(var key)) {
        return owner().stored(Limits.channel(name, key));
      }
      throw new IllegalArgumentException("\"channel\" and \"key\" must both be strings.");
    }

    private Namespace owner() {
      return switch (tree("namespace")) {
        case Json.Text(var name) -> Namespace.named(name);
        case Json.Literal.NULL -> user;
        default -> throw new IllegalArgumentException("\"namespace\" must be a string.");
      };
    }

    long count() {
      if (!has("count")) {
        return 1;
      }
      if (tree("count") instanceof Json.Decimal(var count)
          && count.stripTrailingZeros().scale() <= 0
          && count.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
        return Limits.copies(count.longValue());
      }
      throw new IllegalArgumentException("A count must be a whole number from 1 to 2^53.");
    }
  }
}
