package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import dev.fermata.core.workflow.binding.JsonType.Unsupported;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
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

  /** Constructors are the program's code, so they run on a budget and may throw a halt. */
  public <T> T decode(ByteString text, Class<T> type) {
    Json json;
    try {
      json = this == ANSWER ? Json.parseAnswer(text) : Json.parse(text);
    } catch (Json.Malformed e) {
      throw new TypeMismatch("is not JSON. " + e.getMessage());
    }
    return type.cast(decode(json, JsonType.of(type)));
  }

  Object decode(Json json, JsonType type) {
    return Frames.metered(() -> present(json, type));
  }

  /** Returns the variant of a sealed type that this object's discriminator names. */
  static RecordOf variant(Json json, SealedOf sealed) {
    var name = fields(json).get(sealed.discriminator());
    var names = new ArrayList<String>();
    for (var variant : sealed.records()) {
      names.add(sealed.nameOf(variant.type()));
      if (new Json.Text(names.getLast()).equals(name)) {
        return variant;
      }
    }
    throw new TypeMismatch("must be one of " + names).within("." + sealed.discriminator());
  }

  /** An object of a sealed type, less the field that names its variant. */
  static Json.Fields untagged(Json json, SealedOf sealed) {
    var fields = new TreeMap<>(fields(json));
    fields.remove(sealed.discriminator());
    return new Json.Fields(fields);
  }

  private @Nullable Object value(Json json, JsonType type) {
    if (json != Json.Literal.NULL) {
      return present(json, type);
    }
    if (type instanceof OptionalOf) {
      return Optional.empty();
    }
    if (this == TUPLE && !(type instanceof Scalar scalar && scalar.type.isPrimitive())) {
      return null;
    }
    throw new TypeMismatch("is missing or null");
  }

  private Object present(Json json, JsonType type) {
    if (json instanceof Json.Flawed(var why)) {
      throw new TypeMismatch("cannot be read. " + why);
    }
    return switch (type) {
      case Scalar scalar ->
          scalar.read(this == TUPLE ? json : OtherSpellings.asJavaSpells(json, scalar.type));
      case EnumOf constants -> constant(json, constants);
      case RecordOf record -> record(fields(json), record);
      case SealedOf sealed -> present(untagged(json, sealed), variant(json, sealed));
      case OptionalOf(var item) -> Optional.of(present(json, item));
      case SetOf(var item) -> new LinkedHashSet<>(items(json, item));
      case ListOf(var item) -> {
        var list = items(json, item);
        yield list.contains(null) ? list : List.copyOf(list); // Forks can share an immutable list.
      }
      case MapOf map -> map(fields(json), map);
      case Unsupported unsupported -> throw new IllegalArgumentException(unsupported.why());
    };
  }

  private Object record(Map<String, Json> fields, RecordOf type) {
    var shape = type.shape();
    @Nullable Object[] values = new Object[shape.components.size()];
    int known = 0;
    for (int i = 0; i < values.length; i++) {
      var component = shape.components.get(i);
      var name = component.nameIn(fields);
      known += name == null ? 0 : 1;
      var field = name == null ? Json.Literal.NULL : Objects.requireNonNull(fields.get(name));
      values[i] = component(field, type, component);
    }
    if (this == INPUT && known < fields.size()) {
      for (var name : shape.undeclared(fields)) {
        if (!JsonAnnotations.of(type.type()).isRetired(name)) {
          throw new TypeMismatch("is not one of " + shape.names()).within("." + name);
        }
      }
    }
    return shape.construct(values);
  }

  private @Nullable Object component(Json json, RecordOf owner, RecordShape.Component component) {
    var type = owner.typeOf(component);
    if (json == Json.Literal.NULL && component.omittable() && !(type instanceof OptionalOf)) {
      return Array.get(Array.newInstance(component.field().getType(), 1), 0);
    }
    try {
      return value(json, type);
    } catch (TypeMismatch mismatch) {
      throw mismatch.within("." + component.jsonName());
    }
  }

  private Object map(Map<String, Json> fields, MapOf type) {
    var map = new LinkedHashMap<Object, @Nullable Object>();
    for (var field : fields.entrySet()) {
      try {
        var key = present(key(field.getKey(), type.key()), type.key());
        if (map.containsKey(key)) {
          throw new TypeMismatch("is a second spelling of a key");
        }
        map.put(key, value(field.getValue(), type.value()));
      } catch (TypeMismatch mismatch) {
        throw mismatch.within("." + ByteString.copyFromUtf8(field.getKey()).toStringUtf8());
      }
    }
    return map;
  }

  private static Json key(String name, JsonType type) {
    try {
      return type instanceof Scalar scalar && scalar.kind != Scalar.Kind.STRING
          ? Json.parse(ByteString.copyFromUtf8(name))
          : new Json.Text(name);
    } catch (Json.Malformed _) {
      return new Json.Text(name);
    }
  }

  private List<@Nullable Object> items(Json json, JsonType type) {
    if (!(json instanceof Json.Items(var items))) {
      throw new TypeMismatch("must be an array");
    }
    var list = new ArrayList<@Nullable Object>(items.size());
    try {
      items.forEach(item -> list.add(value(item, type)));
    } catch (TypeMismatch mismatch) {
      throw mismatch.within("[" + list.size() + "]");
    }
    return list;
  }

  /** Also reads a constant's Java name and its aliases. */
  private static Object constant(Json json, EnumOf type) {
    var text = Scalar.text(json);
    var names = type.names();
    int index = names.contains(text) ? names.indexOf(text) : type.javaNames().indexOf(text);
    if (index >= 0) {
      return type.type().getEnumConstants()[index];
    }
    for (var constant : type.type().getEnumConstants()) {
      if (JsonAnnotations.of(type.type()).aliases(((Enum<?>) constant).name()).contains(text)) {
        return constant;
      }
    }
    throw new TypeMismatch("must be one of " + names);
  }

  private static SortedMap<String, Json> fields(Json json) {
    if (json instanceof Json.Fields(var fields)) {
      return fields;
    }
    throw new TypeMismatch("must be an object");
  }
}
