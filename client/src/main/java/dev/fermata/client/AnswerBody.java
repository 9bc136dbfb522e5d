package dev.fermata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.fermata.api.Http;
import dev.fermata.client.json.JsonValues;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body from which a workflow reads an answer that is equal to the given one. */
final class AnswerBody {
  private final byte[] bytes;
  private final boolean isText;

  private AnswerBody(byte[] bytes, boolean isText) {
    this.bytes = bytes;
    this.isText = isText;
  }

  /** Throws an {@link IllegalArgumentException} if a part of the answer would be lost. */
  static AnswerBody of(Object answer, int status) {
    if (answer instanceof String text) {
      return ofText(text);
    }
    var body = new AnswerBody(JsonValues.print(JsonValues.toJson(answer)), false);
    if (answer instanceof Record record) {
      for (var component : record.getClass().getRecordComponents()) {
        if (component.isAnnotationPresent(Http.Body.class)) {
          var value = JsonValues.componentToJson(record, component);
          body =
              isText(component)
                  ? ofText(value.asText(""))
                  : new AnswerBody(JsonValues.print(value), false);
        } else if (component.isAnnotationPresent(Http.Header.class)
            && !JsonValues.componentToJson(record, component).isNull()) {
          throw new IllegalArgumentException(
              "A posted answer has no headers, so it would lose " + component.getName() + ".");
        } else if (component.isAnnotationPresent(Http.Status.class)
            && JsonValues.componentToJson(record, component).asInt() != status) {
          throw new IllegalArgumentException(
              "This answer is posted with the status %s, so it would lose its own."
                  .formatted(status));
        }
      }
    }
    return body;
  }

  private static AnswerBody ofText(String text) {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "An answer holds half of a surrogate pair, which is not Unicode.");
    }
    return new AnswerBody(text.getBytes(UTF_8), true);
  }

  private static boolean isText(RecordComponent component) {
    var type = TypeFactory.defaultInstance().constructType(component.getGenericType());
    var present = type.hasRawClass(Optional.class) ? type.containedTypeOrUnknown(0) : type;
    return present.hasRawClass(String.class);
  }

  /** Posts it to a path that has a query already. */
  Request postTo(String path, Duration timeout, @Nullable String workflow) {
    return isText
        ? new Request(
            "POST", path + "&format=text", "text/plain; charset=utf-8", bytes, timeout, workflow)
        : new Request("POST", path, "application/json", bytes, timeout, workflow);
  }
}
