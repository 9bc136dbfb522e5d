package dev.fermata.core.tuple;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.Outline.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives one form to all the JSON that a program would read as one value. An {@link Outline} tells a
 * shard enough about the program's type for that.
 *
 * <p>The form leaves out fields that are null or undeclared, so it is never much larger than the
 * JSON. JSON that does not fit the type stays as it is.
 */
public final class Outlines {
  private Outlines() {}

  /**
   * The value at this path in its normal form, if there is one. An empty outline changes nothing.
   */
  public static @Nullable Json valueAt(Json tuple, List<String> path, Outline outline) {
    var value = tuple.at(path);
    for (var step : outline.getStepsList()) {
      value = value instanceof Json.Fields(var fields) ? inside(fields, step) : null;
    }
    return value == null ? null : normal(value, outline);
  }

  private static Json inside(Map<String, Json> fields, Outline.Step step) {
    var names = step.getNamesList().stream().filter(fields::containsKey);
    if (step.hasKey()) {
      var keys = step.getKey().getTypes(0);
      var wanted = key(step.getNames(0), keys);
      names = fields.keySet().stream().filter(it -> key(it, keys).equals(wanted));
    }
    var value = names.findFirst().map(fields::get).orElse(Json.Literal.NULL);
    return value == Json.Literal.NULL ? whenMissing(step.getWhenMissing()) : value;
  }

  public static Json normal(Json value, Outline outline) {
    return outline.getTypesCount() == 0 ? value : normal(value, outline, 0);
  }

  /** Throws an {@link IllegalArgumentException} if the outline is malformed. */
  public static void check(Outline outline) {
    for (var step : outline.getStepsList()) {
      require(step.getNamesCount() > 0 && (!step.hasKey() || step.getKey().getTypesCount() > 0));
      check(step.getKey());
      var _ = whenMissing(step.getWhenMissing());
    }
    for (var type : outline.getTypesList()) {
      boolean hasItems = List.of(Kind.LIST, Kind.SET, Kind.MAP).contains(type.getKind());
      require(type.getKind() != Kind.UNRECOGNIZED);
      require(!hasItems || type.getPartsCount() == (type.getKind() == Kind.MAP ? 2 : 1));
      for (var part : type.getPartsList()) {
        require(part.getType() >= 0 && part.getType() < outline.getTypesCount());
        require(hasItems || part.getNamesCount() > 0);
        var _ = whenMissing(part.getWhenMissing());
      }
    }
  }

  private static Json normal(Json value, Outline outline, int index) {
    var type = outline.getTypes(index);
    return switch (value) {
      case Json.Fields object ->
          switch (type.getKind()) {
            case RECORD -> record(object, outline, type);
            case VARIANTS -> variant(object, outline, type);
            case MAP -> map(object, outline, type);
            default -> value;
          };
      case Json.Items(var items) ->
          switch (type.getKind()) {
            case LIST -> list(items, outline, type.getParts(0).getType());
            case SET -> set(items, outline, type.getParts(0).getType());
            default -> value;
          };
      case Json.Text(var text) when type.getKind() == Kind.FOLDED -> {
        var folded = Folding.fold(text);
        yield folded.isEmpty() ? Json.Literal.NULL : new Json.Text(folded);
      }
      case Json.Text(var text) -> new Json.Text(text(text, type));
      case Json.Decimal decimal -> number(decimal, type.getKind());
      case Json.Literal _ -> value;
    };
  }

  private static Json.Fields record(Json.Fields object, Outline outline, Outline.Type type) {
    Map<String, Json> fields = object.fields();
    var normal = new TreeMap<String, Json>();
    for (var part : type.getPartsList()) {
      var name = part.getNamesList().stream().filter(fields::containsKey).findFirst();
      var value = name.map(fields::get).orElse(Json.Literal.NULL);
      var read = normal(value, outline, part.getType());
      if (read != Json.Literal.NULL && !read.equals(whenMissing(part.getWhenMissing()))) {
        normal.put(part.getNames(0), read);
      }
    }
    return new Json.Fields(normal);
  }

  private static Json variant(Json.Fields object, Outline outline, Outline.Type type) {
    if (object.fields().get(type.getDiscriminator()) instanceof Json.Text name) {
      for (var part : type.getPartsList()) {
        var variant = outline.getTypes(part.getType());
        if (part.getNames(0).equals(name.value()) && variant.getKind() == Kind.RECORD) {
          var normal = record(object, outline, variant);
          normal.fields().put(type.getDiscriminator(), name);
          return normal;
        }
      }
    }
    return object;
  }

  private static Json map(Json.Fields object, Outline outline, Outline.Type type) {
    var keys = outline.getTypes(type.getParts(0).getType());
    int values = type.getParts(1).getType();
    var normal = new TreeMap<String, Json>();
    object.fields().forEach((key, it) -> normal.put(key(key, keys), normal(it, outline, values)));
    return new Json.Fields(normal);
  }

  private static String key(String key, Outline.Type type) {
    var kind = type.getKind();
    if (!List.of(Kind.WHOLE_NUMBER, Kind.DECIMAL, Kind.DOUBLE, Kind.FLOAT).contains(kind)) {
      return text(key, type);
    }
    try {
      if (Json.parse(ByteString.copyFromUtf8(key)) instanceof Json.Decimal exact) {
        return (kind == Kind.DECIMAL ? exact.withScale() : number(exact, kind).canonical())
            .toStringUtf8();
      }
      return key;
    } catch (Json.Malformed _) {
      return key;
    }
  }

  private static Json list(List<Json> items, Outline outline, int itemType) {
    var normal = new ArrayList<>(items);
    normal.replaceAll(item -> normal(item, outline, itemType));
    return new Json.Items(normal);
  }

  private static Json set(List<Json> items, Outline outline, int itemType) {
    var sorted = new TreeMap<ByteString, Json>(ByteString.unsignedLexicographicalComparator());
    for (var item : items) {
      var normal = normal(item, outline, itemType);
      sorted.put(normal.canonical(), normal);
    }
    return new Json.Items(new ArrayList<>(sorted.values()));
  }

  private static String text(String text, Outline.Type type) {
    if (type.getKind() == Kind.UUID) {
      return uuid(text);
    } else if (type.getKind() != Kind.ENUM) {
      return Times.normal(text, type.getKind());
    }
    for (var constant : type.getPartsList()) {
      if (constant.getNamesList().contains(text)) {
        return constant.getNames(0);
      }
    }
    return text;
  }

  private static String uuid(String text) {
    try {
      return UUID.fromString(text).toString();
    } catch (IllegalArgumentException _) {
      return text;
    }
  }

  private static Json number(Json.Decimal exact, Kind kind) {
    if (kind != Kind.DOUBLE && kind != Kind.FLOAT) {
      return exact;
    }
    double rounded = kind == Kind.FLOAT ? exact.value().floatValue() : exact.value().doubleValue();
    if (Double.isInfinite(rounded)) {
      return exact;
    }
    var digits = kind == Kind.FLOAT ? Float.toString((float) rounded) : Double.toString(rounded);
    return new Json.Decimal(new BigDecimal(digits));
  }

  private static Json whenMissing(ByteString json) {
    return json.isEmpty() ? Json.Literal.NULL : Json.parse(json);
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new IllegalArgumentException("A condition has a malformed outline.");
    }
  }
}
