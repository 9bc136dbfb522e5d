package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.fermata.api.Omittable;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Describes to a node which spellings the {@link ValueReader} reads as one value. */
public final class OutlineWriter {
  /** Further types are compared as they are written. A generic type can unfold without end. */
  private static final int MAX_TYPES = 256;

  /** The index of the type whose values have one spelling. The record's own is 0. */
  private static final int AS_WRITTEN = 1;

  private static final Map<Class<?>, String> SCALARS =
      Map.ofEntries(
          Map.entry(double.class, "DOUBLE"),
          Map.entry(Double.class, "DOUBLE"),
          Map.entry(float.class, "FLOAT"),
          Map.entry(Float.class, "FLOAT"),
          Map.entry(Instant.class, "INSTANT"),
          Map.entry(Duration.class, "DURATION"),
          Map.entry(LocalDate.class, "DATE"),
          Map.entry(YearMonth.class, "YEAR_MONTH"),
          Map.entry(Period.class, "PERIOD"),
          Map.entry(LocalTime.class, "TIME"),
          Map.entry(LocalDateTime.class, "DATE_TIME"),
          Map.entry(OffsetTime.class, "OFFSET_TIME"),
          Map.entry(OffsetDateTime.class, "OFFSET_DATE_TIME"),
          Map.entry(ZonedDateTime.class, "ZONED_DATE_TIME"),
          Map.entry(UUID.class, "UUID"),
          Map.entry(ZoneId.class, "ZONE"),
          Map.entry(ZoneOffset.class, "ZONE"));

  private static final Set<Class<?>> WHOLE_NUMBERS =
      Set.of(Long.class, Integer.class, Short.class, Byte.class, BigInteger.class, Year.class);

  private static final ClassValue<OutlineWriter> KNOWN =
      new ClassValue<>() {
        @Override
        protected OutlineWriter computeValue(Class<?> record) {
          return new OutlineWriter(TypeFactory.defaultInstance().constructType(record));
        }
      };

  private final ArrayNode types = JsonNodeFactory.instance.arrayNode();
  private final Map<JavaType, Integer> indexes = new HashMap<>();
  private boolean hasSeveralSpellings;

  private OutlineWriter(JavaType record) {
    var own = types.addObject();
    types.addObject().put("kind", "AS_WRITTEN");
    describeRecord(record, own);
    for (var part : own.path("parts")) {
      hasSeveralSpellings |= !isAsWritten(part);
    }
  }

  /** Whether a component that is not null is stored under one name, and in one spelling. */
  static boolean isStoredAsWritten(Class<?> record, int component) {
    var types = KNOWN.get(record).types;
    return isComplete(record) && isAsWritten(types.path(0).path("parts").path(component));
  }

  static boolean isComplete(Class<?> record) {
    return KNOWN.get(record).types.size() < MAX_TYPES;
  }

  private static boolean isAsWritten(JsonNode part) {
    return part.path("type").intValue() == AS_WRITTEN
        && part.path("names").size() == 1
        && !part.has("whenMissing");
  }

  /** The types of a record's outline, unless its own JSON finds all tuples that are read as it. */
  public static Optional<JsonNode> typesFor(Record record) {
    if (Shape.of(record.getClass()).isCustom()) {
      return Optional.empty();
    }
    var outline = KNOWN.get(record.getClass());
    boolean needed = outline.hasSeveralSpellings;
    if (!needed) {
      for (var value : JsonValues.toJson(record)) {
        needed |= value.isNull(); // It may have been left out.
      }
    }
    return needed ? Optional.of(outline.types) : Optional.empty();
  }

  private int indexOf(JavaType type) {
    var raw = type.getRawClass();
    if (raw == Optional.class) {
      return indexOf(type.containedTypeOrUnknown(0));
    }
    var known = indexes.get(type);
    if (known != null) {
      return known;
    }
    if (types.size() >= MAX_TYPES || hasOneSpelling(type)) {
      return AS_WRITTEN;
    }
    int index = types.size();
    indexes.put(type, index);
    describe(type, types.addObject());
    return index;
  }

  private static boolean hasOneSpelling(JavaType type) {
    var raw = type.getRawClass();
    if (raw == Optional.class || raw == List.class) {
      return hasOneSpelling(type.containedTypeOrUnknown(0));
    } else if (raw.isEnum()) {
      var names = Shape.of(raw);
      return names.isCustom()
          || names.members().stream().allMatch(it -> names.aliasesOf(it.getName()).isEmpty());
    } else if (raw.isRecord() || Records.isSealedInterface(raw)) {
      return Shape.of(raw).isCustom();
    }
    return raw != Set.class && raw != Map.class && !SCALARS.containsKey(raw);
  }

  private void describe(JavaType type, ObjectNode outline) {
    var raw = type.getRawClass();
    if (SCALARS.containsKey(raw)) {
      outline.put("kind", SCALARS.get(raw));
    } else if (raw.isRecord()) {
      describeRecord(type, outline);
    } else if (raw.isEnum()) {
      var parts = outline.put("kind", "ENUM").putArray("parts");
      var names = Shape.of(raw);
      for (var constant : names.members()) {
        if (!names.aliasesOf(constant.getName()).isEmpty()) {
          addPart(parts, names, constant.getName()).put("type", AS_WRITTEN);
        }
      }
    } else if (raw == Map.class) {
      var parts = outline.put("kind", "MAP").putArray("parts");
      parts.addObject().put("type", indexOfKey(type.getKeyType()));
      parts.addObject().put("type", indexOf(type.getContentType()));
    } else if (type.isCollectionLikeType()) {
      var parts = outline.put("kind", raw == Set.class ? "SET" : "LIST").putArray("parts");
      parts.addObject().put("type", indexOf(type.getContentType()));
    } else {
      var names = Shape.of(raw);
      outline.put("kind", "VARIANTS").put("discriminator", names.discriminator());
      var parts = outline.putArray("parts");
      for (var variant : Records.variants(raw)) {
        var part = parts.addObject().put("type", indexOf(Records.specialize(type, variant)));
        part.putArray("names").add(names.nameOfVariant(variant));
      }
    }
  }

  private void describeRecord(JavaType type, ObjectNode outline) {
    var parts = outline.put("kind", "RECORD").putArray("parts");
    var names = Shape.of(type.getRawClass());
    var components = type.getRawClass().getRecordComponents();
    for (int i = 0; i < components.length; i++) {
      var field = names.members().get(i);
      var part = addPart(parts, names, field.getName());
      part.put("type", indexOf(Records.typeOf(field, type)));
      if (field.getType().isPrimitive() && components[i].isAnnotationPresent(Omittable.class)) {
        part.set(
            "whenMissing", JsonValues.toJson(Array.get(Array.newInstance(field.getType(), 1), 0)));
      }
    }
  }

  private static ObjectNode addPart(ArrayNode parts, Shape names, String member) {
    var part = parts.addObject();
    var all = part.putArray("names").add(names.nameOf(member));
    names.aliasesOf(member).stream()
        .distinct()
        .filter(alias -> !alias.equals(names.nameOf(member)))
        .forEach(all::add);
    return part;
  }

  /** A key is text, in which even a whole number has several spellings. */
  private int indexOfKey(JavaType key) {
    boolean isDecimal = key.getRawClass() == BigDecimal.class;
    if (!isDecimal && !WHOLE_NUMBERS.contains(key.getRawClass())) {
      return indexOf(key);
    }
    types.addObject().put("kind", isDecimal ? "DECIMAL" : "WHOLE_NUMBER");
    return types.size() - 1;
  }
}
