package dev.fermata.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Year;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns one value into JSON, or throws an {@link IllegalArgumentException}. The JSON is canonical,
 * except that a decimal keeps its scale. The value's class decides how it is written; its declared
 * type only says where a sealed type's variant has to be named.
 *
 * @param <T> how the subclass represents a declared type
 * @param <C> how it represents a record's component
 */
public abstract class ValueEncoder<T, C extends ValueEncoder.Component> {
  /** Bounds the JSON as it grows, since a small graph with shared parts can expand enormously. */
  private static final int MAX_VALUES = 1 << 19;

  /** One component of a record class. */
  public interface Component {
    /** Its field, which is accessible. */
    Field field();

    /** Its name in JSON. */
    String jsonName();

    /** That name, spelled. */
    CanonicalWriter.Name written();

    /** Reads the field directly, since the accessor could run arbitrary code. */
    default @Nullable Object of(Record record) {
      try {
        return field().get(record);
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot read " + field(), e);
      }
    }
  }

  /** A set's item, with what it is sorted by: numbers by value, and all else by its JSON. */
  private static final class Item {
    final byte[] spelled;
    final byte[] canonical;
    final @Nullable BigDecimal number;

    Item(byte[] spelled, CanonicalWriter writer) {
      this.spelled = spelled;
      writer.copyWithoutScale(spelled);
      canonical = writer.finish();
      number =
          CanonicalWriter.beginsNumber(spelled[0])
              ? new BigDecimal(new String(spelled, UTF_8))
              : null;
    }

    static int compare(Item a, Item b) {
      int order =
          a.number != null && b.number != null
              ? a.number.compareTo(b.number)
              : Arrays.compareUnsigned(a.canonical, b.canonical);
      return order != 0 ? order : Arrays.compareUnsigned(a.spelled, b.spelled);
    }
  }

  private final Supplier<CanonicalWriter> writers;
  private int values;

  protected ValueEncoder(Supplier<CanonicalWriter> writers) {
    this.writers = writers;
  }

  /** The declared type of a collection's or an optional's items, or of a map's values. */
  protected abstract T itemOf(T container);

  /** The record's own type, with the type arguments that follow from its declared one. */
  protected abstract T typeOf(Record record, T declared);

  /** A record type's components, in the order of their names in JSON. */
  protected abstract List<C> componentsOf(T record);

  protected abstract T typeOfComponent(T record, C component);

  /** The names of this type, if it is a sealed interface. */
  protected abstract @Nullable JsonNames namesIfSealed(T declared);

  protected abstract JsonNames namesOf(Class<?> type);

  /** May refuse a null. */
  protected void checkNull(T declared) {}

  /** Writes a record or an enum constant that these rules do not cover, or returns false. */
  protected boolean writeCustom(Object value, T declared, CanonicalWriter out) {
    return false;
  }

  /** Writes or refuses a value of any other class. */
  protected abstract void writeOther(Object value, CanonicalWriter out);

  /**
   * A map's key as text, if it is an enum constant or of no scalar type. Null if it cannot be one.
   */
  protected @Nullable String otherKey(Object key) {
    return key instanceof Enum<?> constant ? nameOf(constant) : null;
  }

  /** The shortest digits that tell a double or a float from its neighbours. */
  protected abstract String digitsOf(Number number);

  protected final byte[] bytesOf(@Nullable Object value, T declared) {
    return separately(value, declared, 0);
  }

  private byte[] separately(@Nullable Object value, T declared, int depth) {
    var out = writers.get();
    value(value, declared, depth, out);
    return out.finish();
  }

  private void value(@Nullable Object value, T declared, int depth, CanonicalWriter out) {
    values++;
    checkBounds(depth);
    if (value == null) {
      checkNull(declared);
      out.nothing();
    } else if (value instanceof String text) {
      out.text(text);
    } else if (value instanceof Long || value instanceof Integer) {
      out.number(((Number) value).longValue());
    } else if (value instanceof Record record) {
      if (!writeCustom(value, declared, out)) {
        record(record, declared, depth + 1, out);
      }
    } else if (value instanceof Set<?> set) {
      set(set, itemOf(declared), depth + 1, out);
    } else if (value instanceof Collection<?> items) {
      items(items, itemOf(declared), depth + 1, out);
    } else if (value instanceof Map<?, ?> map) {
      map(map, itemOf(declared), depth + 1, out);
    } else if (value instanceof Optional<?> optional) {
      value(optional.orElse(null), itemOf(declared), depth + 1, out);
    } else if (value instanceof Enum<?> constant) {
      if (!writeCustom(value, declared, out)) {
        out.text(nameOf(constant));
      }
    } else if (ScalarTypes.isLiteral(value.getClass())) {
      literal(value, out);
    } else if (ScalarTypes.isText(value.getClass())) {
      out.text(ScalarTypes.text(value));
    } else {
      writeOther(value, out);
    }
  }

  private String nameOf(Enum<?> constant) {
    return namesOf(constant.getDeclaringClass()).jsonName(constant.name());
  }

  private void checkBounds(int depth) {
    if (depth > ValueLimits.MAX_DEPTH || values > MAX_VALUES) {
      throw new IllegalArgumentException(
          "This value is too large or too deeply nested for JSON. Does it contain itself?");
    }
  }

  private void literal(Object value, CanonicalWriter out) {
    if (value instanceof Boolean truth) {
      out.truth(truth);
    } else if (value instanceof BigDecimal number) {
      out.numberWithScale(number);
    } else if (value instanceof BigInteger number) {
      out.number(new BigDecimal(number));
    } else if (value instanceof Double || value instanceof Float) {
      floatingPoint((Number) value, out);
    } else if (value instanceof Year year) {
      out.number(year.getValue());
    } else {
      out.number(((Number) value).longValue());
    }
  }

  private void floatingPoint(Number number, CanonicalWriter out) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new IllegalArgumentException("JSON has no " + number + ".");
    }
    if (Double.compare(number.doubleValue(), -0.0) == 0) {
      out.negativeZero();
    } else {
      out.number(new BigDecimal(digitsOf(number)));
    }
  }

  private void record(Record record, T declared, int depth, CanonicalWriter out) {
    checkBounds(depth);
    var type = typeOf(record, declared);
    var sealed = namesIfSealed(declared);
    out.beginObject();
    for (var component : componentsOf(type)) {
      var name = component.jsonName();
      if (sealed != null && sealed.discriminator().compareTo(name) <= 0) {
        // If the variant has a field of that name, that field serves as the discriminator.
        if (!sealed.discriminator().equals(name)) {
          variant(sealed, record, out);
        }
        sealed = null;
      }
      out.name(component.written());
      value(component.of(record), typeOfComponent(type, component), depth, out);
    }
    if (sealed != null) {
      variant(sealed, record, out);
    }
    out.endObject();
  }

  private static void variant(JsonNames sealed, Record record, CanonicalWriter out) {
    out.name(sealed.discriminator()).text(sealed.variantName(record.getClass()));
  }

  private void items(Collection<?> items, T declared, int depth, CanonicalWriter out) {
    checkBounds(depth);
    out.beginArray();
    for (var item : items) {
      value(item, declared, depth, out);
    }
    out.endArray();
  }

  private void set(Set<?> set, T declared, int depth, CanonicalWriter out) {
    checkBounds(depth);
    var items = new ArrayList<Item>();
    long bytes = 0;
    for (var item : set) {
      var spelled = separately(item, declared, depth);
      bytes += spelled.length;
      out.checkSize(bytes);
      items.add(new Item(spelled, writers.get()));
    }
    items.sort(Item::compare);
    out.beginArray();
    items.forEach(item -> out.copy(item.spelled));
    out.endArray();
  }

  private void map(Map<?, ?> map, T declared, int depth, CanonicalWriter out) {
    checkBounds(depth);
    var fields = new TreeMap<String, @Nullable Object>();
    for (var entry : map.entrySet()) {
      var key = key(entry.getKey());
      if (fields.containsKey(key)) {
        throw new IllegalArgumentException("Two keys of a map are both \"" + key + "\" in JSON.");
      }
      fields.put(key, entry.getValue());
    }
    out.beginObject();
    for (var field : fields.entrySet()) {
      out.name(field.getKey());
      value(field.getValue(), declared, depth, out);
    }
    out.endObject();
  }

  private String key(@Nullable Object key) {
    if (key instanceof String text) {
      return text;
    }
    values++;
    if (key != null && ScalarTypes.isText(key.getClass())) {
      return ScalarTypes.text(key);
    } else if (key != null && ScalarTypes.isLiteral(key.getClass())) {
      var out = writers.get();
      literal(key, out);
      return new String(out.finish(), UTF_8);
    }
    var text = key == null ? null : otherKey(key);
    if (text == null) {
      throw new IllegalArgumentException(
          "To become JSON, a map needs strings, numbers, enums or times as keys.");
    }
    return text;
  }
}
