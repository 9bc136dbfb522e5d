package dev.fermata.core.workflow.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.api.Operation;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.HttpShape.Place;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Spreads a request's components over the path, the query, the headers and the body. What cannot be
 * sent is refused with an {@link IllegalArgumentException}.
 */
public final class HttpRequests {
  public static final int MAX_HEAD_BYTES = 8 << 10;
  private static final String CONTENT_TYPE = "content-type";
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern METHOD = Pattern.compile("[A-Za-z0-9!#$%&'*+.^_`|~-]{1,100}");
  private static final Pattern HEADER_NAME = Pattern.compile("[a-z0-9_-]+");
  private static final Pattern HEADER_VALUE = Pattern.compile("[ -~]*");
  private static final Pattern RESERVED =
      Pattern.compile(
          "host|connection|keep-alive|proxy-connection|upgrade|expect|te|transfer-encoding|content-length"
              + "|traceparent|idempotency-key|fermata-.*");

  /** A request as it is sent. Most have the default options. */
  public record Request(HttpOptions http, ByteString body) {}

  private final Class<?> type;

  /** The components that have not yet been assigned to a part of the request. */
  private final SortedMap<String, Json> fields;

  private final HttpOptions.Builder http;

  private HttpRequests(Record request, HttpOptions.Builder http) {
    this.type = request.getClass();
    this.fields = new TreeMap<>(((Json.Fields) Json.parse(Encoder.encode(request))).fields());
    this.http = http;
  }

  public static Request encode(Operation<?, ?> operation, Record request) {
    var options = operation.options();
    if (!options.method().isEmpty()) {
      checkMethod(options.method());
    }
    if (operation.name().length() > MAX_HEAD_BYTES) {
      throw new IllegalArgumentException("An operation's name is too long for a path.");
    }
    var method = options.method().equals("POST") ? "" : options.method();
    boolean readsHeaders = HttpShape.of(operation.answer()).has(Place.HEADER);
    var http =
        method.isEmpty() && !options.acceptedIsAnswer() && !readsHeaders
            ? HttpOptions.getDefaultInstance()
            : HttpOptions.newBuilder()
                .setMethod(method)
                .setAcceptedIsAnswer(options.acceptedIsAnswer())
                .setReadsHeaders(readsHeaders)
                .build();
    boolean isAllBody =
        method.isEmpty()
            && HttpShape.of(request.getClass()).parts().isEmpty()
            && operation.name().indexOf('{') < 0;
    return isAllBody
        ? new Request(http, Encoder.encode(request))
        : new HttpRequests(request, http.toBuilder()).spread(operation.name());
  }

  /** Refuses what a request line cannot carry as its method, and the one that opens a tunnel. */
  public static void checkMethod(String method) {
    if (!method.equals("POST") && (!METHOD.matcher(method).matches() || method.equals("CONNECT"))) {
      throw new IllegalArgumentException("'" + method + "' is no method such as GET or PATCH.");
    }
  }

  /** An operation's name with a letter in place of each placeholder. */
  public static String withoutPlaceholders(String name) {
    return name.indexOf('{') < 0 ? name : PLACEHOLDER.matcher(name).replaceAll("x");
  }

  static List<String> placeholdersIn(String name) {
    return PLACEHOLDER.matcher(name).results().map(found -> found.group(1)).toList();
  }

  /** The reverse of {@link #encode}, for stubs. */
  public static <Q> Q decode(String name, Request request, Class<Q> type) {
    var shape = HttpShape.of(type);
    var target = request.http.getTarget().split("\\?", 2);
    var query = parameters(target.length > 1 ? target[1] : "");
    var fields = new TreeMap<String, Json>();
    if (isForm(request.http.getHeadersList()) && !shape.has(Place.BODY)) {
      var form = parameters(request.body.toStringUtf8());
      RecordShape.of(type)
          .components
          .forEach(it -> fields.put(it.jsonName(), value(form, it.jsonName(), it)));
    } else if (!shape.has(Place.BODY) && !request.body.isEmpty()) {
      fields.putAll(((Json.Fields) Json.parse(request.body)).fields());
    }
    var path = Pattern.compile(PLACEHOLDER.matcher(name).replaceAll("([^/]+)")).matcher(target[0]);
    var placeholders = PLACEHOLDER.matcher(name);
    for (int group = 1; path.matches() && placeholders.find(); group++) {
      var component = component(type, placeholders.group(1));
      var text = URLDecoder.decode(path.group(group), UTF_8);
      fields.put(component.jsonName(), HttpShape.value(List.of(text), component.type()));
    }
    for (var part : shape.parts()) {
      fields.put(
          part.component().jsonName(),
          part.place() == Place.QUERY
              ? value(query, part.name(), part.component())
              : Json.parse(
                  HttpAnswers.value(part, 0, request.http.getHeadersList(), request.body)));
    }
    return type.cast(Decoder.TUPLE.decode(new Json.Fields(fields), JsonType.of(type)));
  }

  private Request spread(String name) {
    var path = path(name);
    var query = new ArrayList<String>();
    for (var part : HttpShape.of(type).parts()) {
      switch (part.place()) {
        case QUERY -> addParameters(part.name(), take(part.component()), query);
        case HEADER -> addHeader(part.name(), take(part.component()));
        case BODY -> {}
        case STATUS -> throw new IllegalArgumentException("Only an answer has an @Http.Status.");
      }
    }
    var body = body();
    var options =
        http.setTarget(query.isEmpty() ? path : path + "?" + String.join("&", query)).build();
    if (options.getSerializedSize() > MAX_HEAD_BYTES) {
      throw new IllegalArgumentException(
          "A call's path, query and headers may have %,d bytes in all.".formatted(MAX_HEAD_BYTES));
    }
    return new Request(options, body);
  }

  private String path(String name) {
    var used = new ArrayList<RecordShape.Component>();
    var path =
        PLACEHOLDER
            .matcher(name)
            .replaceAll(
                placeholder -> {
                  used.add(component(type, placeholder.group(1)));
                  var texts =
                      HttpShape.texts(fields.get(used.getLast().jsonName()), placeholder.group());
                  if (texts.size() != 1 || texts.getFirst().matches("\\.{0,2}")) {
                    throw new IllegalArgumentException(
                        "%s cannot be %s in a path.".formatted(placeholder.group(), texts));
                  }
                  return Matcher.quoteReplacement(escape(texts.getFirst()));
                });
    used.forEach(component -> fields.remove(component.jsonName()));
    return path;
  }

  private void addHeader(String name, Json value) {
    if (!HEADER_NAME.matcher(name).matches() || RESERVED.matcher(name).matches()) {
      throw new IllegalArgumentException("A call cannot set the header '" + name + "'.");
    }
    for (var text : HttpShape.texts(value, "The header " + name)) {
      if (!HEADER_VALUE.matcher(text).matches()) {
        throw new IllegalArgumentException("The header " + name + " must be printable ASCII.");
      }
      http.addHeadersBuilder().setName(name).setValue(text.strip());
    }
  }

  private ByteString body() {
    var whole = HttpShape.of(type).find(Place.BODY);
    var value = whole == null ? null : take(whole.component());
    boolean bodiless = List.of("GET", "HEAD").contains(http.getMethod());
    if (!fields.isEmpty() && (whole != null || bodiless)) {
      throw new IllegalArgumentException(
          "The components %s of %s have no place in this request. Name them in its path, or annotate them with @Http.Query or @Http.Header."
              .formatted(fields.keySet(), type.getSimpleName()));
    }
    if (whole != null && whole.isText() && value instanceof Json.Text(var text)) {
      if (http.getHeadersList().stream().noneMatch(it -> it.getName().equals(CONTENT_TYPE))) {
        http.addHeadersBuilder().setName(CONTENT_TYPE).setValue("text/plain; charset=utf-8");
      }
      return ByteString.copyFromUtf8(text);
    }
    if (value != null) {
      return value == Json.Literal.NULL ? ByteString.EMPTY : value.withScale();
    }
    if (isForm(http.getHeadersList())) {
      var form = new ArrayList<String>();
      addParameters("", new Json.Fields(fields), form);
      return ByteString.copyFromUtf8(String.join("&", form));
    }
    boolean empty = fields.isEmpty() && (bodiless || http.getMethod().equals("DELETE"));
    return empty ? ByteString.EMPTY : new Json.Fields(fields).withScale();
  }

  private Json take(RecordShape.Component component) {
    var value = fields.remove(component.jsonName());
    return value == null ? Json.Literal.NULL : value;
  }

  private static void addParameters(String name, Json value, List<String> pairs) {
    var named = value instanceof Json.Fields(var each) ? each : Map.of(name, value);
    named.forEach(
        (key, texts) ->
            HttpShape.texts(texts, "The parameter " + key)
                .forEach(text -> pairs.add(escape(key) + "=" + escape(text))));
  }

  private static Map<String, List<String>> parameters(String query) {
    var parameters = new TreeMap<String, List<String>>();
    for (var pair : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      var parts = pair.split("=", 2);
      parameters
          .computeIfAbsent(URLDecoder.decode(parts[0], UTF_8), _ -> new ArrayList<>())
          .add(URLDecoder.decode(parts[1], UTF_8));
    }
    return parameters;
  }

  /** Takes a component's parameter out of the map. A component that is a map takes all the rest. */
  private static Json value(
      Map<String, List<String>> parameters, String name, RecordShape.Component component) {
    if (HttpShape.present(component.type()) instanceof JsonType.MapOf(_, var item)) {
      var all = new TreeMap<String, Json>();
      parameters.forEach((key, texts) -> all.put(key, HttpShape.value(texts, item)));
      return new Json.Fields(all);
    }
    var texts = parameters.remove(name);
    return HttpShape.value(texts == null ? List.of() : texts, component.type());
  }

  private static boolean isForm(List<HttpHeader> headers) {
    return headers.stream()
        .anyMatch(it -> it.getName().equals(CONTENT_TYPE) && it.getValue().startsWith(FORM));
  }

  private static RecordShape.Component component(Class<?> type, String name) {
    var component = RecordShape.of(type).component(name);
    if (component == null) {
      throw new IllegalArgumentException(
          "The path has {%s}, but %s has no such component.".formatted(name, type.getSimpleName()));
    }
    return component;
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
