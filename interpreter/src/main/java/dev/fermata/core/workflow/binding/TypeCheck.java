package dev.fermata.core.workflow.binding;

import dev.fermata.core.workflow.binding.JsonType.EnumOf;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import dev.fermata.core.workflow.binding.JsonType.Unsupported;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Checks, from a type alone, whether its values can be encoded as JSON, and lists its fields. */
public final class TypeCheck {
  /** Ends the walk of a generic record that contains ever larger instances of itself. */
  private static final int MAX_TYPES = 2_000;

  private static final int MAX_DEPTH = 100;
  private static final String ENDLESS = "the types nest without end.";

  private final boolean decoded;
  private final Set<JsonType> visited = new HashSet<>();
  private final Set<JsonType> enclosing = new HashSet<>();
  private final List<String> problems = new ArrayList<>();
  private final SortedSet<String> fields = new TreeSet<>();
  private final String root;
  private int types;

  private TypeCheck(Type type, boolean decoded) {
    this.decoded = decoded;
    root = type instanceof Class<?> plain ? plain.getSimpleName() : "it";
    check(JsonType.of(type), "");
  }

  /** Why JSON could not be read as this type, or a value would not come back equal to itself. */
  public static Optional<String> problemReading(Type type) {
    return new TypeCheck(type, true).problems.stream().findFirst();
  }

  /** Why a value of this type could not be written as its author expects. */
  public static Optional<String> problemWriting(Type type) {
    return new TypeCheck(type, false).problems.stream().findFirst();
  }

  /** The paths of all the fields that a record declares or has retired, such as {@code a.b}. */
  public static SortedSet<String> fieldsOf(Class<?> record) {
    return new TypeCheck(record, true).fields;
  }

  private void check(JsonType type, String path) {
    switch (type) {
      case Scalar _ -> {}
      case EnumOf constants -> {
        checkAnnotations(constants.type(), path);
        checkDistinct(constants.names(), "constants", path);
      }
      case RecordOf record -> checkRecord(record, path);
      case SealedOf sealed -> checkSealed(sealed, path);
      case ListOf(var item) -> check(item, path);
      case SetOf(var item) -> check(item, path);
      case OptionalOf(OptionalOf _) ->
          report(path, "JSON has one null, and so no Optional within an Optional. Use a record.");
      case OptionalOf(var item) -> check(item, path);
      case MapOf(var key, var value) -> {
        if (!(key instanceof Scalar || key instanceof EnumOf || isOpen(key))) {
          report(path, "a map's keys must be strings, numbers, enums or times.");
        }
        check(key, path);
        check(value, path);
      }
      case Unsupported unsupported -> {
        if (unsupported.equals(JsonType.TOO_LARGE)) {
          report("", ENDLESS);
        } else if (!isOpen(unsupported)) {
          report(path, unsupported.why());
        }
      }
    }
  }

  /** Whether the type is only encoded, and a value's runtime class may turn out to be supported. */
  private boolean isOpen(JsonType type) {
    if (decoded || !(type instanceof Unsupported(var declared))) {
      return false;
    }
    return !(declared instanceof Class<?> plain)
        || plain == Object.class
        || plain == void.class
        || plain == Void.class
        || plain == Optional.class
        || Collection.class.isAssignableFrom(plain)
        || Map.class.isAssignableFrom(plain)
        || (!plain.isArray() && Modifier.isAbstract(plain.getModifiers()));
  }

  private void checkRecord(RecordOf record, String path) {
    boolean first = visited.add(record);
    if (first && (enclosing.size() >= MAX_DEPTH || visited.size() > MAX_TYPES)) {
      report("", ENDLESS);
    }
    if (!problems.isEmpty() || (!first && ++types > MAX_TYPES) || !enclosing.add(record)) {
      return;
    }
    checkAnnotations(record.type(), path);
    checkDistinct(record.shape().names(), "fields", path);
    JsonAnnotations.of(record.type()).retired().forEach(name -> note(path + "." + name));
    for (var component : record.shape().components) {
      note(path + "." + component.jsonName());
      check(record.typeOf(component), path + "." + component.jsonName());
    }
    enclosing.remove(record);
  }

  private void checkSealed(SealedOf sealed, String path) {
    checkAnnotations(sealed.type(), path);
    for (var variant : sealed.variants()) {
      if (decoded && !(variant instanceof RecordOf)) {
        report(path, sealed.type().getSimpleName() + " may only permit records.");
      }
      check(variant, path);
    }
    var records = sealed.records();
    checkDistinct(records.stream().map(it -> sealed.nameOf(it.type())).toList(), "variants", path);
    for (var variant : records) {
      refuse(JsonAnnotations.of(sealed.type()).unsupportedFor(variant.type()), path);
      if (decoded && variant.shape().names().contains(sealed.discriminator())) {
        report(
            path,
            "the field \"%s\" names the variant, so %s cannot have it too. Rename it."
                .formatted(sealed.discriminator(), variant.type().getSimpleName()));
      }
    }
  }

  private void checkAnnotations(Class<?> type, String path) {
    refuse(JsonAnnotations.of(type).unsupported(), path);
  }

  private void refuse(List<String> annotations, String path) {
    for (var annotation : annotations) {
      report(
          path,
          annotation
              + " is not supported, so the JSON would differ from what it asks for. Remove it."
              + " docs/values.md lists the annotations that are obeyed.");
    }
  }

  private void checkDistinct(List<String> names, String what, String path) {
    if (Set.copyOf(names).size() < names.size()) {
      report(path, "two " + what + " have the same name in JSON: " + names + ".");
    }
  }

  private void note(String path) {
    fields.add(path.substring(1));
  }

  private void report(String path, String problem) {
    problems.add("at " + root + path + ", " + problem);
  }
}
