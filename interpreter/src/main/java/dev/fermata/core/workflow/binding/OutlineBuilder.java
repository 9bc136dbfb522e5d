package dev.fermata.core.workflow.binding;

import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Outline.Kind;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.Outlines;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes to a shard how the {@link Decoder} reads a type. */
final class OutlineBuilder {
  /** Further types are compared as they are written. A generic type can unfold without end. */
  private static final int MAX_TYPES = 256;

  private static final Map<Class<?>, Kind> SCALARS =
      Map.ofEntries(
          Map.entry(double.class, Kind.DOUBLE),
          Map.entry(Double.class, Kind.DOUBLE),
          Map.entry(float.class, Kind.FLOAT),
          Map.entry(Float.class, Kind.FLOAT),
          Map.entry(Instant.class, Kind.INSTANT),
          Map.entry(Duration.class, Kind.DURATION),
          Map.entry(LocalDate.class, Kind.DATE),
          Map.entry(YearMonth.class, Kind.YEAR_MONTH),
          Map.entry(Period.class, Kind.PERIOD),
          Map.entry(LocalTime.class, Kind.TIME),
          Map.entry(LocalDateTime.class, Kind.DATE_TIME),
          Map.entry(OffsetTime.class, Kind.OFFSET_TIME),
          Map.entry(OffsetDateTime.class, Kind.OFFSET_DATE_TIME),
          Map.entry(ZonedDateTime.class, Kind.ZONED_DATE_TIME));

  private static final Outline FOLDED =
      Outline.newBuilder().addTypes(Outline.Type.newBuilder().setKind(Kind.FOLDED)).build();

  private final List<Outline.Type.Builder> types = new ArrayList<>();
  private final Map<JsonType, Integer> indexes = new HashMap<>();

  /** Whether to describe only what the records' constructors cannot change. */
  private boolean isCoarse;

  private OutlineBuilder() {}

  /**
   * An outline in which a stored tuple has the same form as what its constructors make of it. It
   * covers the value at this path alone, or with an empty path the whole tuple. Null if nothing is
   * known of that value.
   */
  static @Nullable Outline coarse(JsonType tuple, List<String> path) {
    var builder = new OutlineBuilder();
    builder.isCoarse = true;
    boolean isKnown = builder.describePath(tuple, path);
    // A type beyond the limit would be compared as it is written.
    return isKnown && builder.types.size() < MAX_TYPES ? builder.build() : null;
  }

  private boolean describePath(JsonType type, List<String> path) {
    if (path.isEmpty()) {
      var _ = indexOf(type);
      return true;
    }
    if (type instanceof OptionalOf(var item)) {
      return describePath(item, path);
    }
    var component = type instanceof RecordOf it ? it.shape().component(path.getFirst()) : null;
    if (component == null || !(type instanceof RecordOf record)) {
      return false;
    }
    var outline = Outline.Type.newBuilder().setKind(Kind.RECORD);
    types.add(outline);
    if (path.size() == 1) {
      describeComponent(record, component, outline);
      return outline.getPartsCount() > 0;
    }
    outline.addParts(partOf(component).toBuilder().setType(types.size()));
    return !Constructors.changes(record.type(), component)
        && describePath(record.typeOf(component), path.subList(1, path.size()));
  }

  static Outline of(JsonType type) {
    var builder = new OutlineBuilder();
    var _ = builder.indexOf(type);
    return builder.build();
  }

  /** The outline of an object of which only one field matters. */
  static Outline ofField(Outline.Part field, JsonType type) {
    var builder = new OutlineBuilder();
    var record = Outline.Type.newBuilder().setKind(Kind.RECORD);
    builder.types.add(record);
    record.addParts(field.toBuilder().setType(builder.indexOf(type)));
    return builder.build();
  }

  /** The step to the entry of a map that has this key, in any spelling. */
  static Outline.Step toEntry(String key, JsonType keys) {
    var step = Outline.Step.newBuilder().addNames(key);
    if (isExactNumber(keys)) {
      var builder = new OutlineBuilder();
      var _ = builder.numberKey(keys);
      step.setKey(builder.build());
    } else if (!hasOneForm(keys)) {
      step.setKey(of(keys));
    }
    return step.build();
  }

  static Outline.Step toField(Outline.Part field) {
    var step = Outline.Step.newBuilder().addAllNames(field.getNamesList());
    return step.setWhenMissing(field.getWhenMissing()).build();
  }

  /** The names of a component, and what it is read as if it has none of them. */
  static Outline.Part partOf(RecordShape.Component component) {
    var part = Outline.Part.newBuilder().addNames(component.jsonName());
    var type = component.field().getType();
    if (component.omittable() && type.isPrimitive()) {
      Json zero =
          type == boolean.class
              ? Json.Literal.FALSE
              : type == char.class ? new Json.Text("\0") : new Json.Decimal(BigDecimal.ZERO);
      part.setWhenMissing(zero.canonical());
    }
    return part.addAllNames(component.aliases()).build();
  }

  /** Whether each value of this type has just one canonical JSON. */
  static boolean hasOneForm(JsonType type) {
    return switch (type) {
      case Scalar scalar -> kindOf(scalar) == Kind.AS_WRITTEN;
      case EnumOf constants -> aliased(constants).isEmpty();
      case OptionalOf(var item) -> hasOneForm(item);
      case ListOf(var item) -> hasOneForm(item);
      case MapOf(var key, var value) -> hasOneForm(key) && !isExactNumber(key) && hasOneForm(value);
      case RecordOf _, SealedOf _, SetOf _ -> false;
      case JsonType.Unsupported _ -> true;
    };
  }

  /** Whether a range needs an outline, since it would misplace some spellings of this type. */
  static boolean isNeededForRanges(JsonType type) {
    return type instanceof Scalar scalar
        ? kindOf(scalar) == Kind.DOUBLE || kindOf(scalar) == Kind.FLOAT
        : type instanceof EnumOf && !hasOneForm(type);
  }

  private int indexOf(JsonType declared) {
    if (declared instanceof OptionalOf(var item)) {
      return indexOf(item);
    }
    boolean isFull = types.size() >= MAX_TYPES && !indexes.containsKey(declared);
    var type = isFull || hasOneForm(declared) ? JsonType.UNKNOWN : declared;
    var known = indexes.putIfAbsent(type, types.size());
    if (known != null) {
      return known;
    }
    int index = types.size();
    types.add(Outline.Type.newBuilder());
    describe(type, types.get(index));
    return index;
  }

  private void describe(JsonType type, Outline.Type.Builder outline) {
    switch (type) {
      case Scalar scalar -> outline.setKind(kindOf(scalar));
      case EnumOf constants -> outline.setKind(Kind.ENUM).addAllParts(aliased(constants));
      case ListOf(var item) -> outline.setKind(Kind.LIST).addParts(part(item));
      case SetOf(var item) -> outline.setKind(Kind.SET).addParts(part(item));
      case MapOf(var key, var value) ->
          outline
              .setKind(Kind.MAP)
              .addParts(isExactNumber(key) ? numberKey(key) : part(key))
              .addParts(part(value));
      case RecordOf record -> {
        outline.setKind(Kind.RECORD);
        record.shape().components.forEach(it -> describeComponent(record, it, outline));
      }
      case SealedOf sealed -> {
        outline.setKind(Kind.VARIANTS).setDiscriminator(sealed.discriminator());
        sealed
            .records()
            .forEach(it -> outline.addParts(part(it).addNames(sealed.nameOf(it.type()))));
      }
      case OptionalOf _, JsonType.Unsupported _ -> {}
    }
  }

  private void describeComponent(
      RecordOf record, RecordShape.Component component, Outline.Type.Builder outline) {
    var part = partOf(component).toBuilder();
    var type = record.typeOf(component);
    if (!isCoarse || !Constructors.changes(record.type(), component)) {
      outline.addParts(part.setType(indexOf(type)));
      return;
    }
    var tidying = Constructors.tidyingOf(record.type(), component);
    if (tidying == null) {
      return;
    }
    boolean isText = type instanceof Scalar scalar && scalar.type == String.class;
    var alone = isText ? FOLDED : of(type);
    var defaults =
        tidying.defaults().stream()
            .map(it -> Outlines.normal(Json.parse(Encoder.encode(it, type)), alone))
            .filter(it -> it != Json.Literal.NULL)
            .distinct()
            .toList();
    if (defaults.size() <= 1) {
      defaults.forEach(it -> part.setWhenMissing(it.canonical()));
      outline.addParts(part.setType(types.size()));
      types.add(alone.getTypes(0).toBuilder());
    }
  }

  private Outline.Part.Builder part(JsonType type) {
    return Outline.Part.newBuilder().setType(indexOf(type));
  }

  private Outline.Part.Builder numberKey(JsonType key) {
    boolean scaled = key instanceof Scalar scalar && scalar.type == BigDecimal.class;
    types.add(Outline.Type.newBuilder().setKind(scaled ? Kind.DECIMAL : Kind.WHOLE_NUMBER));
    return Outline.Part.newBuilder().setType(types.size() - 1);
  }

  private static boolean isExactNumber(JsonType type) {
    return type instanceof Scalar scalar
        && scalar.kind == Scalar.Kind.NUMBER
        && kindOf(scalar) == Kind.AS_WRITTEN;
  }

  private Outline build() {
    var outline = Outline.newBuilder();
    types.forEach(outline::addTypes);
    return outline.build();
  }

  private static Kind kindOf(Scalar scalar) {
    return ZoneId.class.isAssignableFrom(scalar.type)
        ? Kind.ZONE
        : SCALARS.getOrDefault(scalar.type, Kind.AS_WRITTEN);
  }

  /** The constants that are read under several names, each with the written one first. */
  private static List<Outline.Part> aliased(EnumOf type) {
    var written = type.names();
    var inJava = type.javaNames();
    var constants = new ArrayList<Outline.Part>();
    for (int i = 0; i < written.size(); i++) {
      var aliases = new ArrayList<>(JsonAnnotations.of(type.type()).aliases(inJava.get(i)));
      aliases.removeAll(inJava);
      aliases.add(inJava.get(i));
      aliases.removeAll(written);
      if (!aliases.isEmpty()) {
        constants.add(
            Outline.Part.newBuilder().addNames(written.get(i)).addAllNames(aliases).build());
      }
    }
    return constants;
  }
}
