package dev.fermata.client.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.values.MapKeys;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns JSON into a value of a declared type, or says at which path it does not fit. */
final class ValueReader {
  static final ValueReader PLAIN = new ValueReader(false);

  /** Whether JSON fits only if no constructor changes it, and no deserializer may have. */
  private final boolean refusesChanges;

  private ValueReader(boolean refusesChanges) {
    this.refusesChanges = refusesChanges;
  }

  static boolean readsUnchanged(JsonNode json, Class<?> type) {
    try {
      return new ValueReader(true).read(json, Trees.JACKSON.constructType(type), "value") != null;
    } catch (IllegalArgumentException changed) {
      return false;
    }
  }

  @Nullable Object read(JsonNode json, JavaType type, String path) {
    var raw = type.getRawClass();
    if (raw == JsonNode.class) {
      return json.isMissingNode() ? null : json;
    } else if (raw == Optional.class) {
      return Optional.ofNullable(read(json, type.containedTypeOrUnknown(0), path));
    } else if (json.isNull() || json.isMissingNode()) {
      require(!raw.isPrimitive(), path, "is missing or null");
      return null;
    } else if (Scalars.includes(raw)) {
      return scalar(json, raw, path);
    } else if (raw == List.class) {
      return items(json, type.getContentType(), path);
    } else if (raw == Set.class) {
      return new LinkedHashSet<>(items(json, type.getContentType(), path));
    } else if (raw == Map.class) {
      return map(json, type, path);
    } else if (raw.isRecord() && !Shape.of(raw).isCustom()) {
      return record(json, type, path);
    } else if (raw.isEnum() && !Shape.of(raw).isCustom()) {
      return constant(json, raw, path);
    } else if (Records.isSealedInterface(raw) && !Shape.of(raw).isCustom()) {
      return read(json, Records.specialize(type, variant(json, raw, path)), path);
    }
    require(!refusesChanges, path, "has a deserializer");
    try {
      return Trees.JACKSON.treeToValue(json, type);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(path + " does not fit: " + e.getOriginalMessage(), e);
    }
  }

  private static Object scalar(JsonNode json, Class<?> type, String path) {
    try {
      return Scalars.read(json, type);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "%s is not a valid %s: %.100s".formatted(path, type.getSimpleName(), json), e);
    }
  }

  private List<@Nullable Object> items(JsonNode json, JavaType type, String path) {
    require(json.isArray(), path, "must be an array");
    var items = new ArrayList<@Nullable Object>();
    json.forEach(item -> items.add(read(item, type, path + "[" + items.size() + "]")));
    return items;
  }

  private Object map(JsonNode json, JavaType type, String path) {
    require(json.isObject(), path, "must be an object");
    var map = new LinkedHashMap<Object, @Nullable Object>();
    for (var field : json.properties()) {
      var inner = path + "." + field.getKey();
      var name = Scalars.ofKey(field.getKey(), type.getKeyType().getRawClass());
      var key = read(name, type.getKeyType(), inner);
      if (key == null) {
        throw mismatch(inner, "is no key");
      }
      MapKeys.requireNew(map, key, problem -> mismatch(inner, problem));
      map.put(key, read(field.getValue(), type.getContentType(), inner));
    }
    return map;
  }

  private Object record(JsonNode json, JavaType type, String path) {
    require(json.isObject(), path, "must be an object");
    var names = Shape.of(type.getRawClass());
    @Nullable Object[] values = new Object[names.members().size()];
    for (int i = 0; i < values.length; i++) {
      var field = names.members().get(i);
      var name = names.nameOf(field.getName());
      var value =
          json.has(name)
              ? json.get(name)
              : json.path(
                  names.aliasesOf(field.getName()).stream()
                      .filter(json::has)
                      .findFirst()
                      .orElse(name));
      boolean absent = value.isNull() || value.isMissingNode();
      values[i] =
          absent && field.getType().isPrimitive() && names.isOmittable(field.getName())
              ? Array.get(Array.newInstance(field.getType(), 1), 0)
              : read(value, Records.typeOf(field, type), path + "." + name);
    }
    if (!refusesChanges) {
      return construct(type, values, path);
    }
    // A constructor may change a collection in place, so this comes first.
    var given = JsonValues.toJson(Arrays.asList(values));
    var record = construct(type, values, path);
    var kept = names.components.stream().map(it -> it.of((Record) record)).toList();
    require(
        Arrays.asList(values).equals(kept) && given.equals(JsonValues.toJson(kept)),
        path,
        "is changed by its constructor");
    return record;
  }

  private static Object construct(JavaType type, @Nullable Object[] values, String path) {
    try {
      return Records.constructor(type.getRawClass()).newInstance(values);
    } catch (InvocationTargetException e) {
      var cause = e.getTargetException();
      var why = cause.getMessage() == null ? cause : cause.getMessage();
      throw new IllegalArgumentException(path + " is refused: " + why, e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot construct " + type, e);
    }
  }

  private static Object constant(JsonNode json, Class<?> type, String path) {
    var names = Shape.of(type);
    var written = new ArrayList<String>();
    for (var constant : type.getEnumConstants()) {
      var member = ((Enum<?>) constant).name();
      written.add(names.nameOf(member));
      if (names.nameOf(member).equals(json.textValue())
          || names.aliasesOf(member).contains(json.textValue())) {
        return constant;
      }
    }
    throw new IllegalArgumentException(path + " must be one of " + written);
  }

  private static Class<?> variant(JsonNode json, Class<?> sealed, String path) {
    var names = Shape.of(sealed);
    var written = new ArrayList<String>();
    for (var variant : Records.variants(sealed)) {
      written.add(names.nameOfVariant(variant));
      if (names.nameOfVariant(variant).equals(json.path(names.discriminator()).textValue())) {
        return variant;
      }
    }
    throw new IllegalArgumentException(
        path + "." + names.discriminator() + " must be one of " + written);
  }

  private static void require(boolean fits, String path, String problem) {
    if (!fits) {
      throw mismatch(path, problem);
    }
  }

  private static IllegalArgumentException mismatch(String path, String problem) {
    return new IllegalArgumentException(path + " " + problem);
  }
}
