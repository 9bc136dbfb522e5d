package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonWriter;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a program's value into JSON, or throws an {@link IllegalArgumentException}. The JSON is
 * canonical, except that a decimal keeps its scale. The value's class decides how it is written;
 * its declared type only says where a sealed type's variant has to be named.
 */
public final class Encoder {
  /**
   * The number of these rules, which each workflow's start records. The keys of calls are hashes of
   * the JSON, so a workflow with another number must be converted before it runs.
   */
  public static final int VERSION = 3;

  /** Bounds the JSON as it grows, since a small graph with shared parts can expand enormously. */
  private static final int MAX_VALUES = 1 << 19;

  /** A set's item, with what it is sorted by: numbers by value, and all else by its JSON. */
  private record Item(Json json, ByteString canonical, ByteString spelled) {
    static final Comparator<ByteString> BYTES = ByteString.unsignedLexicographicalComparator();

    static int compare(Item a, Item b) {
      int order;
      if (a.json instanceof Json.Decimal(var x) && b.json instanceof Json.Decimal(var y)) {
        order = x.compareTo(y);
      } else {
        order = BYTES.compare(a.canonical, b.canonical);
      }
      return order != 0 ? order : BYTES.compare(a.spelled, b.spelled);
    }
  }

  /** Whether the JSON will be decoded as the same type again, and must then be an equal value. */
  private final boolean roundTrip;

  private JsonWriter out = new JsonWriter();
  private int values;

  private Encoder(boolean roundTrip) {
    this.roundTrip = roundTrip;
  }

  public static ByteString encode(@Nullable Object value) {
    return encode(value, JsonType.UNKNOWN);
  }

  public static ByteString encode(@Nullable Object value, Type declared) {
    return encode(value, JsonType.of(declared));
  }

  /** Also refuses a tuple that would not be equal to itself when it is taken. */
  public static ByteString encodeTuple(Record tuple) {
    var json = new Encoder(true).encodeSeparately(tuple, JsonType.UNKNOWN, 0);
    if (Constructors.mayChange(tuple.getClass()) && !isReadAsWritten(json, tuple.getClass())) {
      throw new IllegalArgumentException(
          "A constructor in %s changes or refuses its own result, so this tuple would not come back as it is put. Move that step to a static method."
              .formatted(tuple.getClass().getSimpleName()));
    }
    return json;
  }

  private static boolean isReadAsWritten(ByteString json, Class<?> record) {
    try {
      return encode(Decoder.TUPLE.decode(json, record)).equals(json);
    } catch (TypeMismatch _) {
      return false;
    }
  }

  static ByteString encode(@Nullable Object value, JsonType declared) {
    return new Encoder(false).encodeSeparately(value, declared, 0);
  }

  /** Encodes a value into a buffer of its own, rather than into the enclosing JSON. */
  private ByteString encodeSeparately(@Nullable Object value, JsonType declared, int depth) {
    var around = out;
    out = depth == 0 ? out : new JsonWriter();
    value(value, declared, depth);
    var bytes = out.bytes();
    out = around;
    return bytes;
  }

  private void value(@Nullable Object value, JsonType declared, int depth) {
    values++;
    checkBounds(depth);
    switch (value) {
      case null -> {
        if (roundTrip && declared instanceof OptionalOf) {
          throw new IllegalArgumentException(
              "An Optional in this tuple is null, and would come back empty. Use Optional.empty().");
        }
        out.literal(Json.Literal.NULL);
      }
      case String text -> out.text(text);
      case Long _, Integer _ -> out.number(((Number) value).longValue());
      case Record record -> record(record, declared, depth + 1);
      case Set<?> set -> set(set, itemOf(declared), depth + 1);
      case Collection<?> items -> items(items, itemOf(declared), depth + 1);
      case Map<?, ?> map -> map(map, itemOf(declared), depth + 1);
      case Optional<?> optional -> value(optional.orElse(null), itemOf(declared), depth + 1);
      case Enum<?> constant -> out.text(EnumOf.name(constant));
      default -> {
        var scalar = Scalar.of(value.getClass());
        if (scalar == null) {
          throw new IllegalArgumentException(new JsonType.Unsupported(value.getClass()).why());
        }
        scalar.write(value, out);
      }
    }
  }

  private static JsonType itemOf(JsonType container) {
    return switch (container) {
      case ListOf(var item) -> item;
      case SetOf(var item) -> item;
      case OptionalOf(var item) -> item;
      case MapOf(_, var value) -> value;
      default -> JsonType.UNKNOWN;
    };
  }

  private void checkBounds(int depth) {
    if (depth > Limits.MAX_DEPTH || values > MAX_VALUES) {
      throw new IllegalArgumentException(
          "This value is too large or too deeply nested for JSON. Does it contain itself?");
    }
  }

  private void record(Record record, JsonType declared, int depth) {
    checkBounds(depth);
    var type = typeOf(record, declared);
    var sealed = declared instanceof SealedOf it ? it : null;
    out.beginObject();
    for (var component : type.shape().sorted) {
      var name = component.jsonName();
      if (sealed != null && sealed.discriminator().compareTo(name) <= 0) {
        // If the variant has a field of that name, that field serves as the discriminator.
        if (!sealed.discriminator().equals(name)) {
          variant(sealed, record);
        }
        sealed = null;
      }
      out.name(component.written());
      value(component.of(record), type.typeOf(component), depth);
    }
    if (sealed != null) {
      variant(sealed, record);
    }
    out.endObject();
  }

  private void variant(SealedOf sealed, Record record) {
    out.name(sealed.discriminator()).text(sealed.nameOf(record.getClass()));
  }

  private static RecordOf typeOf(Record record, JsonType declared) {
    if (declared instanceof RecordOf type && type.type() == record.getClass()) {
      return type;
    }
    if (declared instanceof SealedOf sealed && !sealed.arguments().isEmpty()) {
      for (var variant : sealed.records()) {
        if (variant.type() == record.getClass()) {
          return variant;
        }
      }
    }
    return new RecordOf(record.getClass(), List.of());
  }

  private void items(Collection<?> items, JsonType declared, int depth) {
    checkBounds(depth);
    out.beginArray();
    for (var item : items) {
      value(item, declared, depth);
    }
    out.endArray();
  }

  private void set(Set<?> set, JsonType declared, int depth) {
    checkBounds(depth);
    var items = new ArrayList<Item>();
    long bytes = 0;
    for (var item : set) {
      var spelled = encodeSeparately(item, declared, depth);
      bytes += spelled.size();
      JsonWriter.checkSize(bytes);
      var json = Json.parse(spelled);
      items.add(new Item(json, json.canonical(), spelled));
    }
    items.sort(Item::compare);
    out.beginArray();
    items.forEach(item -> out.valueWithScale(item.json()));
    out.endArray();
  }

  private void map(Map<?, ?> map, JsonType declared, int depth) {
    checkBounds(depth);
    var fields = new TreeMap<String, @Nullable Object>();
    for (var entry : map.entrySet()) {
      var key = key(entry.getKey(), depth);
      if (fields.containsKey(key)) {
        throw new IllegalArgumentException("Two keys of a map are both \"" + key + "\" in JSON.");
      }
      fields.put(key, entry.getValue());
    }
    out.beginObject();
    for (var field : fields.entrySet()) {
      out.name(field.getKey());
      value(field.getValue(), declared, depth);
    }
    out.endObject();
  }

  private String key(@Nullable Object key, int depth) {
    if (key instanceof String text) {
      return text;
    }
    if (key == null || !(key instanceof Enum<?> || Scalar.of(key.getClass()) != null)) {
      throw new IllegalArgumentException(
          "To become JSON, a map needs strings, numbers, enums or times as keys.");
    }
    var json = encodeSeparately(key, JsonType.UNKNOWN, depth);
    return Json.parse(json) instanceof Json.Text(var text) ? text : json.toStringUtf8();
  }
}
