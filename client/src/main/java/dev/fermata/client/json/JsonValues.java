package dev.fermata.client.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java values and JSON by the rules that workflows use, so that a tuple is the
 * same tuple whichever side wrote it. The rules cover records, sealed interfaces of records, enums,
 * numbers, {@code java.time}, lists, sets, maps and optionals. Any other value, such as a JavaBean
 * or a {@link JsonNode}, is left to Jackson.
 */
public final class JsonValues {
  private JsonValues() {}

  /**
   * The JSON of a value. A variant of a sealed interface is named only where a record's component
   * is declared as that interface.
   *
   * @throws IllegalArgumentException if the value has no JSON, as NaN has none
   */
  public static JsonNode toJson(@Nullable Object value) {
    return toJson(value, Object.class);
  }

  /**
   * The JSON of a value of a declared type, such as a sealed interface or a list of one.
   *
   * @throws IllegalArgumentException if the value has no JSON
   */
  public static JsonNode toJson(@Nullable Object value, Type declared) {
    return ValueWriter.write(value, TypeFactory.defaultInstance().constructType(declared));
  }

  /**
   * The JSON of one component of a record.
   *
   * @throws IllegalArgumentException if the record has no JSON
   */
  public static JsonNode componentToJson(Record record, RecordComponent component) {
    return toJson(record).required(Shape.of(record.getClass()).nameOf(component.getName()));
  }

  /**
   * The value that some JSON stands for. Fields that a record does not declare are ignored, and
   * nothing is coerced.
   *
   * @throws IllegalArgumentException if it is null or does not fit. The message names the field
   */
  @SuppressWarnings("unchecked") // Class.cast refuses a Long for long.class.
  public static <T> T fromJson(JsonNode json, Class<T> type) {
    return (T) fromJson(json, (Type) type);
  }

  /**
   * The same for a generic type, such as {@code List<Order>}.
   *
   * @throws IllegalArgumentException if it is null or does not fit. The message names the field
   */
  public static Object fromJson(JsonNode json, Type type) {
    var declared = TypeFactory.defaultInstance().constructType(type);
    var value = ValueReader.PLAIN.read(json, declared, "value");
    if (value == null) {
      throw new IllegalArgumentException("value is null. Ask for an Optional if it may be.");
    }
    return value;
  }

  /**
   * Reads UTF-8 text as JSON. Numbers keep all their digits and their scale.
   *
   * @throws IllegalArgumentException if the text is not one JSON value
   */
  public static JsonNode parse(byte[] text) {
    try {
      return Trees.parse(text);
    } catch (IOException e) {
      throw new IllegalArgumentException("This is not JSON: " + e.getMessage(), e);
    }
  }

  /** Writes JSON as UTF-8 text. */
  public static byte[] print(JsonNode json) {
    try {
      return Trees.JACKSON.writeValueAsBytes(json);
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot write this as JSON: " + e.getMessage(), e);
    }
  }
}
