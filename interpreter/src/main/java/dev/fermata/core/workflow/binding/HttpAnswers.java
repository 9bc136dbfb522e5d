package dev.fermata.core.workflow.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.workflow.binding.HttpShape.Place;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Builds an answer's record from the status, the headers and the body of a success. */
public final class HttpAnswers {
  private static final int OK = 200;
  private static final ByteString NO_FIELDS = ByteString.copyFromUtf8("{}");

  private HttpAnswers() {}

  /**
   * Throws a {@link TypeMismatch}. An empty body counts as {@code {}}, and the body is not read at
   * all if no component comes from it.
   */
  public static Object decode(Answer answer, Class<?> type) {
    var shape = HttpShape.of(type);
    boolean hasFields = RecordShape.of(type).components.size() > shape.parts().size();
    boolean readsText =
        shape.has(Place.BODY)
            && shape.parts().stream().anyMatch(it -> it.place() == Place.BODY && it.isText());
    boolean isWhole =
        !answer.getTruncated()
            || (answer.getUnended() && !readsText && isDocument(answer.getBody()));
    if (!isWhole && (hasFields || shape.has(Place.BODY))) {
      throw new TypeMismatch(
          answer.getUnended()
              ? "is compressed, or may be cut short: it has neither a length nor chunks"
              : "is larger than 1 MiB");
    }
    if (readsText) {
      return decode(inUtf8(answer), type, shape, hasFields);
    }
    return decode(answer, type, shape, hasFields);
  }

  /** No beginning of a JSON object or array is one itself. */
  public static boolean isDocument(ByteString body) {
    try {
      var kind = JsonText.ofAnswer(body).kind(JsonText.ROOT);
      return kind == JsonText.Kind.OBJECT || kind == JsonText.Kind.ARRAY;
    } catch (Json.Malformed _) {
      return false;
    }
  }

  /** The body as text, with replacement characters for bytes that are none. */
  public static String text(Answer answer) {
    return answer.getBody().toString(charsetOf(answer));
  }

  private static Charset charsetOf(Answer answer) {
    return answer.getCharset().isEmpty() ? UTF_8 : Charset.forName(answer.getCharset(), UTF_8);
  }

  private static Answer inUtf8(Answer answer) {
    if (answer.getCharset().isEmpty()) {
      if (!answer.getBody().isValidUtf8()) {
        throw new TypeMismatch("is not text in UTF-8");
      }
      return answer;
    }
    try {
      var text = charsetOf(answer).newDecoder().decode(answer.getBody().asReadOnlyByteBuffer());
      return answer.toBuilder().setBody(ByteString.copyFromUtf8(text.toString())).build();
    } catch (CharacterCodingException _) {
      throw new TypeMismatch("is not text in " + answer.getCharset());
    }
  }

  private static Object decode(Answer answer, Class<?> type, HttpShape shape, boolean hasFields) {

    var body = answer.getBody();
    var fields = Decoder.ANSWER.read(hasFields && !body.isEmpty() ? body : NO_FIELDS);
    Map<String, JsonText> others = shape.parts().isEmpty() ? Map.of() : new HashMap<>();
    int status = answer.getStatus() == 0 ? OK : answer.getStatus();
    for (var part : shape.parts()) {
      var value = value(part, status, answer.getHeadersList(), body);
      others.put(part.component().jsonName(), Decoder.ANSWER.read(value));
    }
    return Decoder.ANSWER.decode(fields, others, type);
  }

  /** The reverse of {@link #decode}, for stubs. Its status is always set. */
  public static Answer encode(Record record) {
    var fields = new TreeMap<>(((Json.Fields) Json.parse(Encoder.encode(record))).fields());
    var shape = HttpShape.of(record.getClass());
    var answer = Answer.newBuilder().setStatus(OK);
    for (var part : shape.parts()) {
      var value = Objects.requireNonNull(fields.remove(part.component().jsonName()));
      switch (part.place()) {
        case STATUS -> answer.setStatus(((Json.Decimal) value).value().intValue());
        case HEADER ->
            HttpShape.texts(value, part.name())
                .forEach(text -> answer.addHeadersBuilder().setName(part.name()).setValue(text));
        case BODY ->
            answer.setBody(
                part.isText()
                    ? ByteString.copyFromUtf8(String.join("", HttpShape.texts(value, "A body")))
                    : value.withScale());
        case QUERY -> {}
      }
    }
    return (shape.has(Place.BODY) ? answer : answer.setBody(new Json.Fields(fields).withScale()))
        .build();
  }

  /** The JSON that a component is read from. */
  static ByteString value(
      HttpShape.Part part, int status, List<HttpHeader> headers, ByteString body) {
    var type = part.component().type();
    return switch (part.place()) {
      case STATUS -> HttpShape.value(List.of(Integer.toString(status)), type).withScale();
      case HEADER -> {
        var named = headers.stream().filter(header -> header.getName().equals(part.name()));
        yield HttpShape.value(named.map(HttpHeader::getValue).toList(), type).withScale();
      }
      case BODY ->
          part.isText() || isBareString(body, type)
              ? new Json.Text(body.toStringUtf8()).withScale()
              : body.isEmpty() ? HttpShape.value(List.of(), type).withScale() : body;
      case QUERY -> Json.Literal.NULL.withScale();
    };
  }

  /** An enum, a UUID or a time is a string in JSON, and may come as text without its quotes. */
  private static boolean isBareString(ByteString body, JsonType type) {
    var text = body.toStringUtf8().strip();
    var present = HttpShape.present(type);
    return (present instanceof JsonType.EnumOf
            || (present instanceof Scalar scalar && scalar.kind == Scalar.Kind.STRING))
        && !text.isEmpty()
        && !text.equals("null")
        && text.indexOf('"') < 0;
  }
}
