package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.api.Channel;
import dev.fermata.api.Is;
import dev.fermata.core.schema.AnyOf;
import dev.fermata.core.schema.Condition;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Range;
import dev.fermata.core.schema.Sort;
import dev.fermata.core.schema.Values;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Outlines;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates a program's tests of fields into conditions that a shard can evaluate without the
 * program. They compare as the field's Java type does: sets in any order, times as times, enums in
 * the order of their constants. A test that could never pass is an {@link
 * IllegalArgumentException}.
 */
public final class Conditions {
  /** Beyond this many, a value is compared as a whole, so that a pattern stays small. */
  private static final int MAX_CONDITIONS = 64;

  /**
   * @param part how the enclosing object names it, or null if that is not known
   * @param steps how the program reads each name of the path
   * @param guards what must hold for the tuple to have this field at all
   */
  private record Field(
      String title,
      List<String> path,
      JsonType type,
      Outline.@Nullable Part part,
      List<Outline.Step> steps,
      List<Condition> guards) {

    Field inner(String title, String name, JsonType type, Outline.@Nullable Part part) {
      var named = part == null ? Outline.Part.newBuilder().addNames(name).build() : part;
      return inner(title, name, type, part, OutlineBuilder.toField(named));
    }

    Field inner(
        String title, String name, JsonType type, Outline.@Nullable Part part, Outline.Step step) {
      return new Field(title, append(path, name), type, part, append(steps, step), guards);
    }

    Field guardedBy(Condition guard) {
      return new Field(title, path, type, part, steps, append(guards, guard));
    }

    /** Whether the value is found under the written names alone. */
    boolean hasOnePlace() {
      return steps.stream()
          .allMatch(it -> it.getNamesCount() == 1 && it.getWhenMissing().isEmpty() && !it.hasKey());
    }

    Outline outline() {
      return OutlineBuilder.of(type).toBuilder().addAllSteps(steps).build();
    }
  }

  private static final ClassValue<Outline> OUTLINES =
      new ClassValue<>() {
        @Override
        protected Outline computeValue(Class<?> record) {
          return OutlineBuilder.of(JsonType.of(record));
        }
      };

  private static final ClassValue<Optional<Outline>> COARSE_OUTLINES =
      new ClassValue<>() {
        @Override
        protected Optional<Outline> computeValue(Class<?> record) {
          return Optional.ofNullable(OutlineBuilder.coarse(JsonType.of(record), List.of()));
        }
      };

  private final boolean hasSteps;
  private final List<Condition> conditions = new ArrayList<>();

  private Conditions(Channel<?> channel) {
    this.hasSteps = hasOutlines(channel);
  }

  /**
   * Returns conditions for the tuples equal to this one, or none if comparing bytes is enough. A
   * record without components stands for a counted unit, which is {@code {}} and nothing else.
   */
  public static List<Condition> exactly(Channel<?> channel, ByteString tuple) {
    var record = channel.type();
    if (RecordShape.of(record).components.isEmpty()) {
      return List.of();
    }
    var json = Json.parse(tuple);
    if (hasOutlines(channel)) {
      return List.of(readAs(List.of(), OUTLINES.get(record), json));
    }
    var all = new Conditions(channel).equalTo(List.of(), JsonType.of(record), json);
    return all.size() == 1 && all.getFirst().hasEqual() && !hasNumber(json) ? List.of() : all;
  }

  /**
   * Returns conditions for the tuples whose field passes the test. The name is a dotted path. Where
   * the variants of a sealed type declare it differently, each is tested as it declares it.
   */
  public static List<Condition> where(Channel<?> channel, String name, Is test) {
    var alternatives =
        wherePossible(
            new Conditions(channel).find(channel.type(), name),
            field -> {
              var all = new ArrayList<>(new Conditions(channel).passing(channel, field, test));
              all.addAll(field.guards);
              return all;
            });
    // What all alternatives share stands apart, so that an index can serve it.
    var conditions = new ArrayList<>(alternatives.getFirst());
    alternatives.forEach(conditions::retainAll);
    if (alternatives.size() > 1) {
      var anyOf = AnyOf.newBuilder();
      for (var alternative : alternatives) {
        alternative.removeAll(conditions);
        anyOf.addAlternativesBuilder().addAllConditions(alternative);
      }
      conditions.add(Condition.newBuilder().setAnyOf(anyOf).build());
    }
    return conditions;
  }

  /** Returns the condition that orders tuples by a field, as a range on it compares them. */
  public static Condition sort(Channel<?> channel, String name, boolean descends) {
    var builder = new Conditions(channel);
    var declarations = builder.find(channel.type(), name);
    var field = declarations.getFirst();
    if (declarations.size() > 1) {
      throw new IllegalArgumentException(
          field.title + " has no order, since the variants declare it in different ways.");
    }
    var sort = Sort.newBuilder().setDescending(descends).setComponent(name);
    if (field.type instanceof EnumOf constants) {
      sort.addAllRanks(constants.names());
    } else {
      sort.setOrder(orderOf(field.type, field.title));
    }
    return builder.located(Condition.newBuilder().setSort(sort), field);
  }

  /** Returns the conditions for the tuples whose variant declares the field of an order. */
  public static List<Condition> declaring(Channel<?> channel, String name) {
    return new Conditions(channel).find(channel.type(), name).getFirst().guards;
  }

  /** Says where the field is that a range or a sort compares. */
  private Condition located(Condition.Builder condition, Field field) {
    if (needsSteps(field)) {
      return condition.setOutline(field.outline()).build();
    } else if (hasSteps && OutlineBuilder.isNeededForRanges(field.type)) {
      condition.setOutline(OutlineBuilder.of(field.type));
    }
    return condition.addAllPath(field.path).build();
  }

  /** Leaves out each declaration that is refused, and throws if all are. */
  private static <T> List<T> wherePossible(List<Field> declarations, Function<Field, T> function) {
    var results = new ArrayList<T>();
    var refusals = new ArrayList<IllegalArgumentException>();
    for (var declaration : declarations) {
      try {
        results.add(function.apply(declaration));
      } catch (IllegalArgumentException refusal) {
        refusals.add(refusal);
      }
    }
    if (results.isEmpty()) {
      throw refusals.getFirst();
    }
    return results;
  }

  /** Returns conditions that every stored tuple meets which its constructors make equal to this. */
  public static List<Condition> nearly(Channel<?> channel, Record tuple) {
    return COARSE_OUTLINES.get(channel.type()).stream()
        .map(outline -> readAs(List.of(), outline, Json.parse(Encoder.encode(tuple))))
        .toList();
  }

  /** The same for a test of a field that a constructor may change. There may be no condition. */
  public static List<Condition> nearly(Channel<?> channel, String name, Is test) {
    var outline =
        OutlineBuilder.coarse(JsonType.of(channel.type()), List.of(name.split("\\.", -1)));
    if (outline == null || !(test instanceof Is.Equal(var value))) {
      return List.of();
    }
    var builder = new Conditions(channel);
    // A coarse outline passes through no sealed type, so there is one declaration.
    var field = builder.find(channel.type(), name).getFirst();
    var tuple = builder.operand(field, value);
    for (var step : field.path.reversed()) {
      tuple = new Json.Fields(new TreeMap<>(Map.of(step, tuple)));
    }
    return List.of(readAs(List.of(), outline, tuple));
  }

  private List<Condition> passing(Channel<?> channel, Field field, Is test) {
    return switch (test) {
      case Is.Equal(var value) when needsSteps(field) ->
          List.of(readAs(List.of(), field.outline(), operand(field, value)));
      case Is.Equal(var value)
          when field.part != null
              && (hasOutlines(channel) || meansMissing(operand(field, value), field.part)) ->
          readAs(field, field.part, operand(field, value));
      case Is.Equal(var value) -> equalTo(field.path, field.type, operand(field, value));
      case Is.Within within -> List.of(located(within(field, within), field));
    };
  }

  /** An omittable field that is missing is read as its default, so it is never null. */
  private static boolean meansMissing(Json operand, Outline.Part part) {
    return operand == Json.Literal.NULL
        && (part.getWhenMissing().isEmpty() || part.getWhenMissing().equals(operand.canonical()));
  }

  private boolean needsSteps(Field field) {
    return hasSteps && !field.hasOnePlace();
  }

  /** Throws if the path names a component that a record does not have. */
  public static void checkPath(Class<?> type, List<String> path) {
    for (int i = 0; i < path.size() && type.isRecord(); i++) {
      type = component(type, path.get(i)).field().getType();
    }
  }

  /** Only the channel's own record writes to a private channel, so its values have one form. */
  private static boolean hasOutlines(Channel<?> channel) {
    return channel.shared();
  }

  /** A field that may be missing, or have another name, is looked for in the object around it. */
  private static List<Condition> readAs(Field field, Outline.Part part, Json value) {
    boolean mayBeMissing =
        value == Json.Literal.NULL || value.canonical().equals(part.getWhenMissing());
    if (!mayBeMissing && part.getNamesCount() == 1 && OutlineBuilder.hasOneForm(field.type)) {
      return List.of(plain(field.path, value));
    }
    var around = field.path.subList(0, field.path.size() - 1);
    var object = new Json.Fields(new TreeMap<>(Map.of(part.getNames(0), value)));
    return List.of(readAs(around, OutlineBuilder.ofField(part, field.type), object));
  }

  private static Condition readAs(List<String> path, Outline outline, Json value) {
    return plain(path, Outlines.normal(value, outline)).toBuilder().setOutline(outline).build();
  }

  private static RecordShape.Component component(Class<?> record, String name) {
    var component = RecordShape.of(record).component(name);
    if (component == null) {
      throw new IllegalArgumentException(
          "%s has no field \"%s\". It has %s."
              .formatted(record.getSimpleName(), name, RecordShape.of(record).javaNames()));
    }
    return component;
  }

  /** The field's declarations. There are several only inside a sealed type. */
  private List<Field> find(Class<?> record, String name) {
    var fields =
        List.of(
            new Field(
                record.getSimpleName(),
                List.of(),
                JsonType.of(record),
                null,
                List.of(),
                List.of()));
    for (var step : name.split("\\.", -1)) {
      fields =
          wherePossible(fields, it -> inside(it, step)).stream().flatMap(List::stream).toList();
      if (fields.size() > MAX_CONDITIONS) {
        throw new IllegalArgumentException(
            "Variants declare \"%s\" in over %d different ways.".formatted(name, MAX_CONDITIONS));
      }
    }
    return fields;
  }

  private List<Field> inside(Field outer, String name) {
    var title = outer.title + "." + name;
    return switch (outer.type) {
      case RecordOf record -> List.of(inRecord(outer, record, name));
      case MapOf(var key, var value) -> {
        var part = Outline.Part.newBuilder().addNames(name).build();
        yield List.of(
            outer.inner(title, name, present(value), part, OutlineBuilder.toEntry(name, key)));
      }
      case SealedOf sealed when name.equals(sealed.discriminator()) ->
          List.of(discriminator(outer, sealed));
      case SealedOf sealed -> inVariants(outer, sealed, name);
      case JsonType.Unsupported _ -> List.of(outer.inner(title, name, JsonType.UNKNOWN, null));
      default -> throw new IllegalArgumentException(outer.title + " has no fields.");
    };
  }

  private static Field inRecord(Field outer, RecordOf record, String name) {
    var component = component(record.type(), name);
    var type = present(record.typeOf(component));
    var title = outer.title + "." + name;
    return outer.inner(title, component.jsonName(), type, OutlineBuilder.partOf(component));
  }

  private static Field discriminator(Field outer, SealedOf sealed) {
    var name = sealed.discriminator();
    return outer.inner(outer.title + "." + name, name, JsonType.of(String.class), null);
  }

  /** One field for each group of variants that declare it alike. */
  private List<Field> inVariants(Field outer, SealedOf sealed, String name) {
    var groups = new LinkedHashMap<Field, Values.Builder>();
    for (var variant : sealed.records()) {
      if (variant.shape().component(name) != null) {
        groups
            .computeIfAbsent(inRecord(outer, variant, name), _ -> Values.newBuilder())
            .addValues(new Json.Text(sealed.nameOf(variant.type())).canonical());
      }
    }
    if (groups.isEmpty()) {
      throw new IllegalArgumentException(
          "No variant of %s has a field \"%s\".".formatted(outer.title, name));
    }
    var kind = discriminator(outer, sealed);
    var guard = Condition.newBuilder();
    var isKind = needsSteps(kind) ? guard.setOutline(kind.outline()) : guard.addAllPath(kind.path);
    var fields = new ArrayList<Field>();
    groups.forEach((field, names) -> fields.add(field.guardedBy(isKind.setOneOf(names).build())));
    return fields;
  }

  /**
   * Encodes a test's operand. It must be a valid value of the field, or any number for a number.
   */
  private Json operand(Field field, @Nullable Object value) {
    var json = Json.parse(Encoder.encode(value, field.type));
    try {
      if (field.type instanceof Scalar scalar && scalar.kind == Scalar.Kind.NUMBER) {
        var _ =
            json == Json.Literal.NULL
                ? null
                : Decoder.TUPLE.decode(json, JsonType.of(BigDecimal.class));
      } else if (json != Json.Literal.NULL && !(field.type instanceof JsonType.Unsupported)) {
        var _ = Decoder.TUPLE.decode(json, field.type);
      }
      return json;
    } catch (TypeMismatch mismatch) {
      throw new IllegalArgumentException(
          "%s, so it can never match %.100s."
              .formatted(mismatch.describe(field.title), json.withScale().toStringUtf8()),
          mismatch);
    }
  }

  private List<Condition> equalTo(List<String> path, JsonType type, Json value) {
    addEqual(path, type, value);
    return conditions.size() > MAX_CONDITIONS ? List.of(plain(path, value)) : conditions;
  }

  private void addEqual(List<String> path, JsonType declared, Json value) {
    var type = present(declared);
    var condition = Condition.newBuilder().addAllPath(path);
    if (type instanceof SetOf && value instanceof Json.Items(var items)) {
      var values = items.stream().map(Json::canonical).toList();
      conditions.add(condition.setSameItems(Values.newBuilder().addAllValues(values)).build());
    } else if (type instanceof Scalar scalar
        && scalar.hasSeveralSpellings()
        && value instanceof Json.Text) {
      var range = Range.newBuilder().setLow(value.canonical()).setHigh(value.canonical());
      conditions.add(condition.setRange(range.setOrder(orderOf(scalar, "it"))).build());
    } else if (value instanceof Json.Fields(var fields)) {
      int before = conditions.size();
      var types = typesOf(value, type);
      fields.forEach(
          (name, field) ->
              addEqual(append(path, name), types.getOrDefault(name, JsonType.UNKNOWN), field));
      var parts = conditions.subList(before, conditions.size());
      if (parts.stream().allMatch(Condition::hasEqual)) {
        parts.clear();
        conditions.add(plain(path, value));
      } else {
        conditions.add(condition.setFieldCount(fields.size()).build());
      }
    } else {
      conditions.add(plain(path, value));
    }
  }

  /** The type of each field of an object. */
  private Map<String, JsonType> typesOf(Json object, JsonType type) {
    var types = new LinkedHashMap<String, JsonType>();
    if (type instanceof SealedOf sealed && object.at(List.of(sealed.discriminator())) != null) {
      return typesOf(object, Decoder.variant(object.at(List.of(sealed.discriminator())), sealed));
    } else if (type instanceof RecordOf record) {
      record.shape().components.forEach(it -> types.put(it.jsonName(), record.typeOf(it)));
    } else if (type instanceof MapOf(_, var value) && object instanceof Json.Fields(var fields)) {
      fields.keySet().forEach(name -> types.put(name, value));
    }
    return types;
  }

  private Condition.Builder within(Field field, Is.Within within) {
    var low = within.low() == null ? null : operand(field, within.low());
    var high = within.high() == null ? null : operand(field, within.high());
    if (field.type instanceof EnumOf constants) {
      var names = constants.names();
      int from = low == null ? 0 : ordinal(low, constants) + (within.lowExcluded() ? 1 : 0);
      int to =
          high == null ? names.size() : ordinal(high, constants) + (within.highExcluded() ? 0 : 1);
      var values = Values.newBuilder();
      for (int i = from; i < to; i++) {
        values.addValues(new Json.Text(names.get(i)).canonical());
      }
      return Condition.newBuilder().setOneOf(values);
    }
    var bound = within.low() != null ? within.low() : within.high();
    var type =
        field.type instanceof JsonType.Unsupported && bound != null
            ? JsonType.of(bound.getClass())
            : field.type;
    return Condition.newBuilder()
        .setRange(
            Range.newBuilder()
                .setLow(low == null ? ByteString.EMPTY : low.canonical())
                .setLowExcluded(within.lowExcluded())
                .setHigh(high == null ? ByteString.EMPTY : high.canonical())
                .setHighExcluded(within.highExcluded())
                .setOrder(orderOf(type, field.title)));
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is what the range asks about.
  private int ordinal(Json constant, EnumOf type) {
    return ((Enum<?>) Decoder.TUPLE.decode(constant, type)).ordinal();
  }

  private static Range.Order orderOf(JsonType type, String title) {
    if (type instanceof Scalar scalar && scalar.order != null) {
      return scalar.order;
    }
    throw new IllegalArgumentException(
        title + " has no order. A range needs numbers, strings, times or enums.");
  }

  private static Condition plain(List<String> path, Json value) {
    return Condition.newBuilder().addAllPath(path).setEqual(value.canonical()).build();
  }

  private static JsonType present(JsonType type) {
    return type instanceof OptionalOf(var item) ? item : type;
  }

  public static boolean hasNumber(Json json) {
    return switch (json) {
      case Json.Fields(var fields) -> fields.values().stream().anyMatch(Conditions::hasNumber);
      case Json.Items(var items) -> items.stream().anyMatch(Conditions::hasNumber);
      default -> json instanceof Json.Decimal;
    };
  }

  private static <T> List<T> append(List<T> list, T last) {
    var longer = new ArrayList<>(list);
    longer.add(last);
    return longer;
  }
}
