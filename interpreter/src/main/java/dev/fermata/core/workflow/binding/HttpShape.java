package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import dev.fermata.api.Http;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The components of one record class that have an {@link Http} annotation, looked up once. */
record HttpShape(List<Part> parts) {
  private static final ClassValue<HttpShape> KNOWN =
      new ClassValue<>() {
        @Override
        protected HttpShape computeValue(Class<?> type) {
          return read(type);
        }
      };

  enum Place {
    QUERY,
    HEADER,
    BODY,
    STATUS
  }

  /** {@code name} is that of the parameter, or that of the header in lower case. */
  record Part(RecordShape.Component component, Place place, String name) {
    boolean isText() {
      return present(component.type()) instanceof Scalar scalar && scalar.type == String.class;
    }
  }

  static HttpShape of(Class<?> type) {
    return KNOWN.get(type);
  }

  boolean has(Place place) {
    return find(place) != null;
  }

  @Nullable Part find(Place place) {
    for (var part : parts) {
      if (part.place == place) {
        return part;
      }
    }
    return null;
  }

  /** A value as the texts of a parameter or a header: none for null, and one for each item. */
  static List<String> texts(@Nullable Json value, String what) {
    return switch (value) {
      case null -> List.of();
      case Json.Text(var text) -> List.of(text);
      case Json.Decimal(var number) -> List.of(number.toPlainString());
      case Json.Literal literal ->
          literal == Json.Literal.NULL
              ? List.of()
              : List.of(literal.name().toLowerCase(Locale.ROOT));
      case Json.Items(var items) -> items.stream().flatMap(it -> texts(it, what).stream()).toList();
      case Json.Fields _ ->
          throw new IllegalArgumentException(
              what + " must be a string, a number or a list of them.");
    };
  }

  /** The reverse of {@link #texts}. A text that does not parse is kept, for a decoder to refuse. */
  static Json value(List<String> texts, JsonType declared) {
    var type = present(declared);
    var item = type instanceof ListOf(var it) ? it : type instanceof SetOf(var it) ? it : null;
    if (item != null) {
      return new Json.Items(texts.stream().map(text -> value(List.of(text), item)).toList());
    } else if (texts.isEmpty()) {
      return Json.Literal.NULL;
    }
    var text = String.join(", ", texts);
    try {
      boolean literal = type instanceof Scalar scalar && scalar.kind != Scalar.Kind.STRING;
      return literal ? Json.parse(ByteString.copyFromUtf8(text)) : new Json.Text(text);
    } catch (Json.Malformed _) {
      return new Json.Text(text);
    }
  }

  static JsonType present(JsonType type) {
    return type instanceof OptionalOf(var item) ? item : type;
  }

  private static HttpShape read(Class<?> type) {
    var parts = new ArrayList<Part>();
    for (var each : type.isRecord() ? type.getRecordComponents() : new RecordComponent[0]) {
      var component = Objects.requireNonNull(RecordShape.of(type).component(each.getName()));
      var query = each.getAnnotation(Http.Query.class);
      var header = each.getAnnotation(Http.Header.class);
      if (query != null) {
        var name = query.value().isEmpty() ? component.jsonName() : query.value();
        parts.add(new Part(component, Place.QUERY, name));
      } else if (header != null) {
        parts.add(new Part(component, Place.HEADER, header.value().toLowerCase(Locale.ROOT)));
      } else if (each.isAnnotationPresent(Http.Body.class)) {
        parts.add(new Part(component, Place.BODY, ""));
      } else if (each.isAnnotationPresent(Http.Status.class)) {
        parts.add(new Part(component, Place.STATUS, ""));
      }
    }
    return new HttpShape(List.copyOf(parts));
  }
}
