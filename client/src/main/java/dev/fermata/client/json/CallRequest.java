package dev.fermata.client.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fermata.api.Http;
import java.lang.reflect.RecordComponent;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a claimed call's request from its path, query, headers and body, where the workflow's
 * {@link Http} annotations have put it. No value outside the body is dropped silently.
 */
public final class CallRequest {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern JSON_TYPE = Pattern.compile("(?i)[^;]*[/+]json\\s*(;.*)?");
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final String CONTENT_TYPE = "content-type";

  private final JsonNode claimed;
  private final String contentType;

  /** These three lose each value that a component takes. */
  private final Map<String, String> path = new TreeMap<>();

  private final Map<String, List<String>> query;
  private final Map<String, String> headers = new TreeMap<>();

  private CallRequest(JsonNode claimed) {
    this.claimed = claimed;
    for (var header : claimed.path("headers").properties()) {
      headers.put(header.getKey(), header.getValue().asText());
    }
    contentType = headers.getOrDefault(CONTENT_TYPE, "");
    var target = claimed.path("target").asText().split("\\?", 2);
    query = parameters(target.length > 1 ? target[1] : "");
    var operation = claimed.path("operation").asText();
    if (operation.indexOf('{') >= 0) {
      readPath(operation, target[0]);
    }
  }

  /**
   * The JSON from which {@link JsonValues#fromJson} reads the request as this type.
   *
   * @throws IllegalArgumentException if the type has no place for a part of the request
   */
  public static JsonNode fieldsOf(JsonNode claimed, Class<?> type) {
    var request = new CallRequest(claimed);
    var fields = type.isRecord() ? request.record(type) : request.body();
    request.requireAllTaken(type);
    return fields;
  }

  private void readPath(String operation, String sent) {
    var values =
        Stream.of(PLACEHOLDER.split(operation, -1)).map(Pattern::quote).toArray(String[]::new);
    var found = Pattern.compile(String.join("([^/]+)", values)).matcher(sent);
    var names = PLACEHOLDER.matcher(operation);
    for (int group = 1; found.matches() && names.find(); group++) {
      path.put(names.group(1), URLDecoder.decode(found.group(group), UTF_8));
    }
  }

  private JsonNode body() {
    if (!claimed.has("text")) {
      return claimed.path("body");
    }
    var text = claimed.path("text");
    return JSON_TYPE.matcher(contentType).matches()
        ? JsonValues.parse(text.asText().getBytes(UTF_8))
        : text;
  }

  private JsonNode record(Class<?> type) {
    var components = type.getRecordComponents();
    boolean isWhole = Stream.of(components).anyMatch(it -> it.isAnnotationPresent(Http.Body.class));
    boolean isForm = !isWhole && contentType.startsWith(FORM);
    var body = isWhole || isForm ? NullNode.getInstance() : body();
    if (!body.isObject() && !body.isNull()) {
      return body;
    }
    var fields = body instanceof ObjectNode object ? object : Trees.JACKSON.createObjectNode();
    var form = parameters(isForm ? claimed.path("text").asText() : "");
    // A map takes all the parameters that are left, so it comes last.
    for (boolean maps : List.of(false, true)) {
      for (var component : components) {
        var declared = present(Trees.JACKSON.constructType(component.getGenericType()));
        var name = Shape.of(type).nameOf(component.getName());
        var value =
            declared.isMapLikeType() == maps
                ? take(component, name, declared, isForm ? form : null)
                : null;
        if (value != null) {
          fields.set(name, value);
        }
      }
    }
    return fields;
  }

  /** Null if the component is a field of a JSON body. */
  private @Nullable JsonNode take(
      RecordComponent component,
      String name,
      JavaType type,
      @Nullable Map<String, List<String>> form) {
    var inQuery = component.getAnnotation(Http.Query.class);
    var inHeader = component.getAnnotation(Http.Header.class);
    var inPath = path.remove(component.getName());
    if (inQuery != null) {
      return take(query, inQuery.value().isEmpty() ? name : inQuery.value(), type);
    } else if (inHeader != null) {
      var text = headers.remove(inHeader.value().toLowerCase(Locale.ROOT));
      return value(
          text == null
              ? List.of()
              : List.of(isMany(type) ? text.split(", ", -1) : new String[] {text}),
          type);
    } else if (component.isAnnotationPresent(Http.Body.class)) {
      return type.hasRawClass(String.class) && claimed.has("text") ? claimed.path("text") : body();
    } else if (inPath != null) {
      return value(List.of(inPath), type);
    }
    return form == null ? null : take(form, name, type);
  }

  private static JsonNode take(Map<String, List<String>> parameters, String name, JavaType type) {
    if (!type.isMapLikeType()) {
      var texts = parameters.remove(name);
      return value(texts == null ? List.of() : texts, type);
    }
    var all = Trees.JACKSON.createObjectNode();
    parameters.forEach((key, texts) -> all.set(key, value(texts, present(type.getContentType()))));
    parameters.clear();
    return all;
  }

  /** Several texts for a single value stay a list, which its reader then refuses. */
  private static JsonNode value(List<String> texts, JavaType type) {
    if (isMany(type) || texts.size() > 1) {
      var item = isMany(type) ? present(type.getContentType()) : type;
      var items = Trees.JACKSON.createArrayNode();
      texts.forEach(text -> items.add(Scalars.ofKey(text, item.getRawClass())));
      return items;
    }
    return texts.isEmpty()
        ? NullNode.getInstance()
        : Scalars.ofKey(texts.get(0), type.getRawClass());
  }

  /** A confirm or a release only repeats the headers of its prepare, and must not be refused. */
  private void requireAllTaken(Class<?> type) {
    headers.remove(CONTENT_TYPE);
    var left = new TreeSet<>(path.keySet());
    left.addAll(query.keySet());
    left.addAll(headers.keySet());
    if (!left.isEmpty() && !claimed.path("ending").asBoolean()) {
      throw new IllegalArgumentException(
          "its path, query or headers have %s, for which %s has no component."
              .formatted(left, type.getSimpleName()));
    }
  }

  private static Map<String, List<String>> parameters(String encoded) {
    var parameters = new TreeMap<String, List<String>>();
    for (var pair : encoded.isEmpty() ? new String[0] : encoded.split("&", -1)) {
      var parts = pair.split("=", 2);
      parameters
          .computeIfAbsent(URLDecoder.decode(parts[0], UTF_8), any -> new ArrayList<>())
          .add(parts.length > 1 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
    return parameters;
  }

  private static boolean isMany(JavaType type) {
    return type.isTypeOrSubTypeOf(Collection.class);
  }

  private static JavaType present(JavaType type) {
    return type.hasRawClass(Optional.class) ? type.containedTypeOrUnknown(0) : type;
  }
}
