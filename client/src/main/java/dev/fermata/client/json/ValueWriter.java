package dev.fermata.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.values.CanonicalWriter;
import dev.fermata.values.JsonNames;
import dev.fermata.values.ValueEncoder;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ValueEncoder} of an application's values. What a workflow could not have is left to
 * Jackson.
 */
final class ValueWriter extends ValueEncoder<JavaType, Shape.Component> {
  private ValueWriter() {
    super(CanonicalWriter::new);
  }

  static JsonNode write(@Nullable Object value, JavaType declared) {
    return value instanceof JsonNode json
        ? json
        : JsonValues.parse(new ValueWriter().bytesOf(value, declared));
  }

  /** A text that is equal for values that a node takes for equal. */
  static String canonical(JsonNode json) {
    var spelled = new CanonicalWriter();
    tree(json, spelled);
    var canonical = new CanonicalWriter();
    canonical.copyWithoutScale(spelled.finish());
    return new String(canonical.finish(), UTF_8);
  }

  @Override
  protected JavaType itemOf(JavaType container) {
    return container.containedTypeOrUnknown(container.isMapLikeType() ? 1 : 0);
  }

  @Override
  protected JavaType typeOf(Record record, JavaType declared) {
    return Records.specialize(declared, record.getClass());
  }

  @Override
  protected List<Shape.Component> componentsOf(JavaType record) {
    return Shape.of(record.getRawClass()).sorted;
  }

  @Override
  protected JavaType typeOfComponent(JavaType record, Shape.Component component) {
    return Records.typeOf(component.field(), record);
  }

  @Override
  protected @Nullable JsonNames namesIfSealed(JavaType declared) {
    return Records.isSealedInterface(declared.getRawClass())
        ? namesOf(declared.getRawClass())
        : null;
  }

  @Override
  protected JsonNames namesOf(Class<?> type) {
    return Shape.of(type).names;
  }

  @Override
  protected boolean writeCustom(Object value, JavaType declared, CanonicalWriter out) {
    var raw = declared.getRawClass();
    boolean isCustom =
        value instanceof Enum<?> constant
            ? Shape.of(constant.getDeclaringClass()).isCustom()
            : Shape.of(value.getClass()).isCustom()
                || (Records.isSealedInterface(raw) && Shape.of(raw).isCustom());
    if (isCustom) {
      writeOther(value, out);
    }
    return isCustom;
  }

  /** It goes through text, since a tree may hold bytes, objects and numbers that JSON lacks. */
  @Override
  protected void writeOther(Object value, CanonicalWriter out) {
    JsonNode json = value instanceof JsonNode given ? given : Trees.JACKSON.valueToTree(value);
    tree(JsonValues.parse(JsonValues.print(json)), out);
  }

  @Override
  protected @Nullable String otherKey(Object key) {
    var json = JsonValues.toJson(key);
    return json.isNull() || json.isContainerNode() ? null : json.asText();
  }

  /** Before Java 19, toString could give more digits than a node's does. Jackson's never does. */
  @Override
  protected String digitsOf(Number number) {
    return number instanceof Float
        ? NumberOutput.toString(number.floatValue(), true)
        : NumberOutput.toString(number.doubleValue(), true);
  }

  private static void tree(JsonNode json, CanonicalWriter out) {
    if (json.isObject()) {
      var names = new TreeSet<String>();
      json.fieldNames().forEachRemaining(names::add);
      out.beginObject();
      names.forEach(name -> tree(json.get(name), out.name(name)));
      out.endObject();
    } else if (json.isArray()) {
      out.beginArray();
      json.forEach(item -> tree(item, out));
      out.endArray();
    } else if (json.isTextual()) {
      out.text(json.textValue());
    } else if (json.equals(Trees.NEGATIVE_ZERO)) {
      out.negativeZero();
    } else if (json.isNumber()) {
      out.numberWithScale(json.decimalValue());
    } else if (json.isBoolean()) {
      out.truth(json.booleanValue());
    } else {
      out.nothing();
    }
  }
}
