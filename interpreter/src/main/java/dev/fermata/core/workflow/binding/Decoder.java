package dev.fermata.core.workflow.binding;

import static dev.fermata.core.tuple.JsonText.ABSENT;
import static dev.fermata.core.tuple.JsonText.ROOT;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.JsonText.Kind;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import dev.fermata.core.workflow.binding.JsonType.Unsupported;
import dev.fermata.values.MapKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns JSON into a program's record or scalar, or throws a {@link TypeMismatch}. Nothing is
 * coerced.
 */
public enum Decoder {
  /** For inputs. An unknown field is refused, since it is most likely a misspelt optional one. */
  INPUT,
  /** For answers. Unknown fields are ignored. */
  ANSWER,
  /** For tuples. Unknown fields are ignored, and nulls are allowed since a program can put them. */
  TUPLE;

  /** Gets the error for a key that is only a string, where the type wants something else. */
  private static final JsonText SOME_STRING = JsonText.of(ByteString.copyFromUtf8("\"\""));

  /** Constructors are the program's code, so they run on a budget and may throw a halt. */
  public <T> T decode(ByteString text, Class<T> type) {
    return type.cast(decode(read(text), JsonType.of(type)));
  }

  Object decode(Json json, JsonType type) {
    return decode(read(json.withScale()), type);
  }

  /** Decodes a record of which some components come from texts of their own, by their names. */
  Object decode(JsonText json, Map<String, JsonText> others, Class<?> record) {
    requireSound(json, ROOT);
    var type = new RecordOf(record, List.of());
    return Frames.metered(() -> record(json, ROOT, ABSENT, others, type));
  }

  private Object decode(JsonText json, JsonType type) {
    return Frames.metered(() -> present(json, ROOT, type));
  }

  JsonText read(ByteString text) {
    try {
      return this == ANSWER ? JsonText.ofAnswer(text) : JsonText.of(text);
    } catch (Json.Malformed e) {
      throw new TypeMismatch("is not JSON. " + e.getMessage());
    }
  }

  /** Returns the variant of a sealed type that a discriminator's value names. */
  static RecordOf variant(@Nullable Json name, SealedOf sealed) {
    for (var variant : sealed.records()) {
      if (name instanceof Json.Text(var text) && text.equals(sealed.nameOf(variant.type()))) {
        return variant;
      }
    }
    var names = sealed.records().stream().map(it -> sealed.nameOf(it.type())).toList();
    throw new TypeMismatch("must be one of " + names).within("." + sealed.discriminator());
  }

  private @Nullable Object value(JsonText json, int value, JsonType type) {
    if (!isNull(json, value)) {
      return present(json, value, type);
    }
    if (type instanceof OptionalOf) {
      return Optional.empty();
    }
    if (this == TUPLE && !(type instanceof Scalar scalar && scalar.type.isPrimitive())) {
      return null;
    }
    throw new TypeMismatch("is missing or null");
  }

  private static boolean isNull(JsonText json, int value) {
    return json.kind(value) == Kind.NULL && json.flaw(value) == null;
  }

  private Object present(JsonText json, int value, JsonType type) {
    requireSound(json, value);
    return switch (type) {
      case Scalar scalar when scalar.kind != Scalar.Kind.STRING -> scalar.read(json, value);
      case Scalar _, EnumOf _ -> fromText(text(json, value), type);
      case RecordOf record -> record(json, value, ABSENT, Map.of(), record);
      case SealedOf sealed -> ofSealed(json, value, sealed);
      case OptionalOf(var item) -> Optional.of(present(json, value, item));
      case SetOf(var item) -> new LinkedHashSet<>(Arrays.asList(items(json, value, item)));
      case ListOf(var item) -> {
        var items = items(json, value, item);
        var list = Arrays.asList(items);
        // Forks can share an immutable list.
        yield list.contains(null) ? new ArrayList<>(list) : List.of(items);
      }
      case MapOf map -> map(json, value, map);
      case Unsupported unsupported -> throw new IllegalArgumentException(unsupported.why());
    };
  }

  private Object fromText(String text, JsonType type) {
    return type instanceof Scalar scalar
        ? scalar.parse(this == TUPLE ? text : OtherSpellings.asJavaSpells(text, scalar.type))
        : ((EnumOf) type).constant(text);
  }

  private Object ofSealed(JsonText json, int object, SealedOf sealed) {
    requireObject(json, object);
    int tag = json.field(object, sealed.discriminator());
    var name = json.kind(tag) == Kind.STRING && json.flaw(tag) == null ? json.tree(tag) : null;
    return record(json, object, tag, Map.of(), variant(name, sealed));
  }

  /**
   * @param tag the value that names the record as a variant, and that no component is read from
   */
  private Object record(
      JsonText json, int object, int tag, Map<String, JsonText> others, RecordOf type) {
    requireObject(json, object);
    var shape = type.shape();
    @Nullable Object[] values = new Object[shape.components.size()];
    int known = tag == ABSENT ? 0 : 1;
    for (int i = 0; i < values.length; i++) {
      var component = shape.components.get(i);
      int field = find(json, object, tag, component);
      known += field == ABSENT ? 0 : 1;
      var other = others.get(component.jsonName());
      values[i] =
          other == null
              ? component(json, field, type, component)
              : component(other, ROOT, type, component);
    }
    if (this == INPUT && known < json.size(object) / 2) {
      refuseUnknownFields(json, object, tag, type);
    }
    return shape.construct(values);
  }

  private static int find(JsonText json, int object, int tag, RecordShape.Component component) {
    int value = json.field(object, component.jsonName());
    for (int i = 0; (value == ABSENT || value == tag) && i < component.aliases().size(); i++) {
      value = json.field(object, component.aliases().get(i));
    }
    return value == tag ? ABSENT : value;
  }

  private static void refuseUnknownFields(JsonText json, int object, int tag, RecordOf type) {
    var known = new HashSet<>(List.of(tag));
    type.shape().components.forEach(component -> known.add(find(json, object, tag, component)));
    for (int field : json.fields(object)) {
      var name = json.string(field);
      if (!known.contains(field + 1) && !JsonAnnotations.of(type.type()).isRetired(name)) {
        throw new TypeMismatch("is not one of " + type.shape().names()).within("." + name);
      }
    }
  }

  private @Nullable Object component(
      JsonText json, int value, RecordOf owner, RecordShape.Component component) {
    var type = owner.typeOf(component);
    if (component.omittable() && isNull(json, value) && !(type instanceof OptionalOf)) {
      return component.zero();
    }
    try {
      return value(json, value, type);
    } catch (TypeMismatch mismatch) {
      throw mismatch.within("." + component.jsonName());
    }
  }

  private Object map(JsonText json, int object, MapOf type) {
    requireObject(json, object);
    var map = new LinkedHashMap<Object, @Nullable Object>();
    for (int field : json.fields(object)) {
      var name = json.string(field);
      try {
        var key = key(name, type.key());
        MapKeys.requireNew(map, key, TypeMismatch::new);
        map.put(key, value(json, field + 1, type.value()));
      } catch (TypeMismatch mismatch) {
        throw mismatch.within("." + ByteString.copyFromUtf8(name).toStringUtf8());
      }
    }
    return map;
  }

  private Object key(String name, JsonType type) {
    if (type instanceof EnumOf || (type instanceof Scalar it && it.kind == Scalar.Kind.STRING)) {
      return fromText(name, type);
    }
    JsonText json;
    try {
      json = type instanceof Scalar ? JsonText.of(ByteString.copyFromUtf8(name)) : SOME_STRING;
    } catch (Json.Malformed _) {
      json = SOME_STRING;
    }
    return present(json, ROOT, type);
  }

  private @Nullable Object[] items(JsonText json, int array, JsonType type) {
    if (json.kind(array) != Kind.ARRAY) {
      throw new TypeMismatch("must be an array");
    }
    @Nullable Object[] items = new Object[json.size(array)];
    for (int i = 0, item = array + 1; i < items.length; i++, item = json.after(item)) {
      try {
        items[i] = value(json, item, type);
      } catch (TypeMismatch mismatch) {
        throw mismatch.within("[" + i + "]");
      }
    }
    return items;
  }

  private static String text(JsonText json, int value) {
    if (json.kind(value) != Kind.STRING) {
      throw new TypeMismatch("must be a string");
    }
    return json.string(value);
  }

  private static void requireSound(JsonText json, int value) {
    if (json.flaw(value) != null) {
      throw new TypeMismatch("cannot be read. " + json.flaw(value));
    }
  }

  private static void requireObject(JsonText json, int value) {
    if (json.kind(value) != Kind.OBJECT) {
      throw new TypeMismatch("must be an object");
    }
  }
}
