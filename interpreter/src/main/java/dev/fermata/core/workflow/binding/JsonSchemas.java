package dev.fermata.core.workflow.binding;

import dev.fermata.api.Operation;
import dev.fermata.core.workflow.binding.HttpShape.Place;
import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import dev.fermata.core.workflow.binding.JsonType.Unsupported;
import dev.fermata.core.workflow.binding.RecordShape.Component;
import java.lang.invoke.MethodType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes declared types as JSON Schema 2020-12, in maps, lists and strings. Each record, enum
 * and sealed interface is a named definition, which the schemas refer to.
 *
 * <p>Invariant: a definition's name is an ASCII identifier that begins with a capital. Two programs
 * share a definition only if their types have the same name and the same JSON.
 */
public final class JsonSchemas {
  public static final Map<String, Object> ANYTHING = Map.of();

  /** Ends the walk of a generic record that contains ever larger instances of itself. */
  private static final int MAX_DEFINITIONS = 5_000;

  private static final Map<String, Object> NULL = object("type", "null");

  /** By the simple name of the boxed class. The formats of numbers are OpenAPI's. */
  private static final Map<String, String> FORMATS =
      Map.ofEntries(
          Map.entry("Byte", "int8"),
          Map.entry("Short", "int16"),
          Map.entry("Integer", "int32"),
          Map.entry("Year", "int32"),
          Map.entry("Long", "int64"),
          Map.entry("BigInteger", "integer"),
          Map.entry("Float", "float"),
          Map.entry("Double", "double"),
          Map.entry("BigDecimal", "decimal"),
          Map.entry("Character", "char"),
          Map.entry("UUID", "uuid"),
          Map.entry("Instant", "date-time"),
          Map.entry("OffsetDateTime", "date-time"),
          Map.entry("LocalDate", "date"),
          Map.entry("LocalDateTime", "date-time-local"),
          Map.entry("LocalTime", "time-local"),
          Map.entry("Duration", "duration"),
          Map.entry("Period", "duration"));

  /**
   * A record's object.
   *
   * @param variantOf the interface whose discriminator it has, if any
   * @param components those that are in its JSON
   */
  private record Fields(RecordOf record, @Nullable SealedOf variantOf, List<Component> components) {
    static Fields of(RecordOf record, @Nullable SealedOf variantOf) {
      return new Fields(record, variantOf, record.shape().components);
    }
  }

  private final SortedMap<String, Object> definitions = new TreeMap<>();
  private final Map<Object, String> names = new HashMap<>();

  /** What each name was first given to. */
  private final Map<String, Object> owners = new HashMap<>();

  private final Queue<Runnable> undefined = new ArrayDeque<>();
  private final boolean sharesNames;

  public JsonSchemas() {
    this(true);
  }

  private JsonSchemas(boolean sharesNames) {
    this.sharesNames = sharesNames;
  }

  /** What the schemas that were returned refer to as {@code #/$defs/NAME}. */
  public SortedMap<String, Object> definitions() {
    while (!undefined.isEmpty()) {
      undefined.remove().run();
    }
    return Collections.unmodifiableSortedMap(definitions);
  }

  public Map<String, Object> of(Type type) {
    return schema(JsonType.of(type));
  }

  /** The JSON body of an operation's request, without what goes into its path, query or headers. */
  public Map<String, Object> ofRequest(Operation<?, ?> operation, Type request) {
    boolean isBodiless = List.of("GET", "HEAD").contains(operation.options().method());
    return isBodiless ? ANYTHING : body(JsonType.of(request), operation.name());
  }

  /** The JSON body of an answer. */
  public Map<String, Object> ofAnswer(Class<?> answer) {
    return body(JsonType.of(answer), "");
  }

  private Map<String, Object> body(JsonType type, String path) {
    if (!(type instanceof RecordOf record)) {
      return schema(type);
    }
    var http = HttpShape.of(record.type());
    var whole = http.find(Place.BODY);
    if (whole != null) {
      return whole.isText() ? ANYTHING : schema(record.typeOf(whole.component()));
    }
    var rest = new ArrayList<>(record.shape().components);
    http.parts().forEach(part -> rest.remove(part.component()));
    HttpRequests.placeholdersIn(path).forEach(name -> rest.remove(record.shape().component(name)));
    return reference(new Fields(record, null, rest));
  }

  private Map<String, Object> schema(JsonType type) {
    return switch (type) {
      case Scalar scalar -> scalar(scalar);
      case EnumOf _, SealedOf _ -> reference(type);
      case RecordOf record -> reference(Fields.of(record, null));
      case ListOf(var item) -> object("type", "array", "items", schema(item));
      case SetOf(var item) -> object("type", "array", "items", schema(item), "uniqueItems", true);
      case MapOf(_, var value) -> object("type", "object", "additionalProperties", schema(value));
      case OptionalOf(var item) -> object("anyOf", List.of(schema(item), NULL));
      case Unsupported(var declared) ->
          declared == void.class || declared == Void.class ? NULL : ANYTHING;
    };
  }

  private static Map<String, Object> scalar(Scalar scalar) {
    var format =
        FORMATS.get(MethodType.methodType(scalar.type).wrap().returnType().getSimpleName());
    boolean isWhole = format != null && format.startsWith("int");
    var type = isWhole ? "integer" : scalar.kind.name().toLowerCase(Locale.ROOT);
    return format == null || format.equals(type)
        ? object("type", type)
        : object("type", type, "format", format);
  }

  /** Takes a {@link Fields}, an {@link EnumOf} or a {@link SealedOf}. */
  private Map<String, Object> reference(Object defined) {
    var name = names.get(defined);
    if (name == null) {
      if (names.size() >= MAX_DEFINITIONS) {
        return ANYTHING;
      }
      name = choose(defined);
      names.put(defined, name);
    }
    return object("$ref", "#/$defs/" + name);
  }

  private String choose(Object defined) {
    var stem = stemOf(defined);
    for (int n = 1; ; n++) {
      var name = n == 1 ? stem : stem + n;
      var owner = owners.putIfAbsent(name, defined);
      if (owner == null) {
        undefined.add(() -> definitions.put(name, define(defined)));
        return name;
      } else if (sharesNames && !isGeneric(defined) && alone(owner).equals(alone(defined))) {
        return name;
      }
    }
  }

  /** The instances of a generic type all have one stem, and may be too many to compare. */
  private static boolean isGeneric(Object defined) {
    return classOf(defined).getTypeParameters().length > 0;
  }

  /** A type's definitions, as they would be in a document of their own. */
  private static Map<String, Object> alone(Object defined) {
    var own = new JsonSchemas(false);
    var _ = own.reference(defined);
    return own.definitions();
  }

  private Object define(Object defined) {
    return switch (defined) {
      case EnumOf constants -> object("type", "string", "enum", constants.names());
      case SealedOf sealed ->
          object(
              "oneOf",
              sealed.records().stream().map(it -> reference(Fields.of(it, sealed))).toList());
      default -> defineObject((Fields) defined);
    };
  }

  private Object defineObject(Fields fields) {
    var properties = new LinkedHashMap<String, Object>();
    var required = new ArrayList<String>();
    var sealed = fields.variantOf;
    if (sealed != null) {
      properties.put(sealed.discriminator(), object("const", sealed.nameOf(fields.record.type())));
      required.add(sealed.discriminator());
    }
    for (var component : fields.components) {
      var type = fields.record.typeOf(component);
      properties.put(component.jsonName(), schema(type));
      if (!component.omittable() && !(type instanceof OptionalOf)) {
        required.add(component.jsonName());
      }
    }
    return object(
        "type",
        "object",
        "properties",
        properties,
        "required",
        required,
        "additionalProperties",
        false);
  }

  private static Class<?> classOf(Object defined) {
    return switch (defined) {
      case EnumOf(var constants) -> constants;
      case SealedOf sealed -> sealed.type();
      default -> ((Fields) defined).record.type();
    };
  }

  private static String stemOf(Object defined) {
    var name = classOf(defined).getSimpleName().replaceAll("\\W", "_");
    return name.matches("[A-Z].*") ? name : "T" + name;
  }

  /** Keeps the order of its fields, so that a document is the same on every node. */
  public static Map<String, Object> object(Object... namesAndValues) {
    var object = new LinkedHashMap<String, Object>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      object.put((String) namesAndValues[i], Objects.requireNonNull(namesAndValues[i + 1]));
    }
    return object;
  }
}
