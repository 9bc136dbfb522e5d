package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns a value into JSON. The value's class decides how; its declared type only says where a
 * sealed interface's variant has to be named.
 */
final class ValueWriter {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** More than a node accepts. It ends the writing of a value that contains itself. */
  private static final int MAX_DEPTH = 500;

  private ValueWriter() {}

  static JsonNode write(@Nullable Object value, JavaType declared, int depth) {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException(
          "This value is too deeply nested for JSON. Does it contain itself?");
    }
    if (value == null) {
      return NODES.nullNode();
    } else if (value instanceof JsonNode json) {
      return json;
    } else if (Scalars.includes(value.getClass())) {
      return Scalars.write(value);
    } else if (value instanceof Record && !isCustom(value.getClass(), declared.getRawClass())) {
      return record(value, declared, depth + 1);
    } else if (value instanceof Enum<?> it && !JsonNames.of(it.getDeclaringClass()).isCustom()) {
      return NODES.textNode(JsonNames.of(it.getDeclaringClass()).nameOf(it.name()));
    } else if (value instanceof Optional<?> optional) {
      return write(optional.orElse(null), declared.containedTypeOrUnknown(0), depth + 1);
    } else if (value instanceof Collection<?> items) {
      return items(items, declared.containedTypeOrUnknown(0), depth + 1);
    } else if (value instanceof Map<?, ?> map) {
      return map(map, declared, depth + 1);
    }
    return Trees.JACKSON.valueToTree(value);
  }

  private static boolean isCustom(Class<?> record, Class<?> declared) {
    return JsonNames.of(record).isCustom()
        || (Records.isSealedInterface(declared) && JsonNames.of(declared).isCustom());
  }

  private static JsonNode record(Object record, JavaType declared, int depth) {
    var object = NODES.objectNode();
    if (Records.isSealedInterface(declared.getRawClass())) {
      // A component with the discriminator's name replaces this field: it names the variant.
      var sealed = JsonNames.of(declared.getRawClass());
      object.put(sealed.discriminator(), sealed.nameOfVariant(record.getClass()));
    }
    var type = Records.specialize(declared, record.getClass());
    var names = JsonNames.of(record.getClass());
    for (var field : names.members()) {
      var json = write(valueOf(field, record), Records.typeOf(field, type), depth);
      object.set(names.nameOf(field.getName()), json);
    }
    return object;
  }

  /** Reads the field and not the accessor, as a node does. */
  static @Nullable Object valueOf(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  private static JsonNode items(Collection<?> items, JavaType declared, int depth) {
    var all = new ArrayList<JsonNode>();
    items.forEach(item -> all.add(write(item, declared, depth)));
    return NODES.arrayNode().addAll(items instanceof Set ? CanonicalText.inSetOrder(all) : all);
  }

  private static JsonNode map(Map<?, ?> map, JavaType declared, int depth) {
    var object = NODES.objectNode();
    for (var entry : map.entrySet()) {
      var name = key(entry.getKey(), declared.containedTypeOrUnknown(0), depth);
      var value = write(entry.getValue(), declared.containedTypeOrUnknown(1), depth);
      if (object.replace(name, value) != null) {
        throw new IllegalArgumentException("Two keys of a map are both \"" + name + "\" in JSON.");
      }
    }
    return object;
  }

  private static String key(@Nullable Object key, JavaType declared, int depth) {
    var json = write(key, declared, depth);
    if (json.isNull() || json.isContainerNode()) {
      throw new IllegalArgumentException(
          "To become JSON, a map needs strings, numbers, enums or times as keys.");
    }
    return json.isTextual() ? json.textValue() : CanonicalText.of(json, true);
  }
}
