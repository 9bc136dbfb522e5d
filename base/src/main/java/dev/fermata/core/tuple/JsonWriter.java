package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.values.CanonicalWriter;

/** A {@link CanonicalWriter} that also writes {@link Json} trees, and gives byte strings. */
public final class JsonWriter extends CanonicalWriter {
  static ByteString write(Json value, boolean withScale) {
    var writer = new JsonWriter();
    writer.value(value, withScale);
    return writer.bytes();
  }

  public void valueWithScale(Json value) {
    value(value, true);
  }

  private void value(Json value, boolean withScale) {
    switch (value) {
      case Json.Fields(var fields) -> {
        beginObject();
        fields.forEach(
            (name, field) -> {
              name(name);
              value(field, withScale);
            });
        endObject();
      }
      case Json.Items(var items) -> {
        beginArray();
        items.forEach(item -> value(item, withScale));
        endArray();
      }
      case Json.Text(var text) -> text(text);
      case Json.Decimal _ when withScale && Json.Decimal.isNegativeZero(value) -> negativeZero();
      case Json.Decimal(var number) when withScale -> numberWithScale(number);
      case Json.Decimal(var number) -> number(number);
      case Json.Literal literal -> literal(literal);
    }
  }

  public void literal(Json.Literal literal) {
    if (literal == Json.Literal.NULL) {
      nothing();
    } else {
      truth(literal == Json.Literal.TRUE);
    }
  }

  /** Ends this writer's use. */
  public ByteString bytes() {
    return UnsafeByteOperations.unsafeWrap(finish());
  }

  @Override
  protected IllegalArgumentException refusal(String why) {
    return new Json.Malformed(why);
  }
}
