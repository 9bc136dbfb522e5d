package dev.fermata.core.workflow.binding;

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
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks, from two records' types alone, whether a new one reads and matches every tuple that an
 * old one reads. That includes what the old one only accepts, such as a missing {@code @Omittable}
 * field, since a still older record may have stored it. Constructors are not considered.
 */
public final class Compatibility {
  /** Ends the walk of a generic record that contains ever larger instances of itself. */
  private static final int MAX_PAIRS = 2_000;

  /** For each type of number, the others that hold all of its values exactly. */
  private static final Map<Class<?>, Set<Class<?>>> WIDER =
      Map.of(
          Byte.class,
          Set.of(Short.class, Integer.class, Long.class, BigInteger.class, Double.class),
          Short.class,
          Set.of(Integer.class, Long.class, BigInteger.class, Double.class),
          Integer.class,
          Set.of(Long.class, BigInteger.class, Double.class),
          Long.class,
          Set.of(BigInteger.class),
          Float.class,
          Set.of(Double.class));

  /**
   * One way in which tuples would stop matching.
   *
   * @param path of the field in JSON, such as {@code .owner.name}
   * @param what the rest of a sentence about that field, and the cure
   */
  public record Problem(String path, String what) {}

  private record Pair(RecordOf old, RecordOf now) {}

  private final Set<Pair> visited = new HashSet<>();
  private final SequencedSet<Problem> problems = new LinkedHashSet<>();

  /** Whether only what the old record writes counts, and not all that it accepts. */
  private final boolean onlyWritten;

  private Compatibility(boolean onlyWritten) {
    this.onlyWritten = onlyWritten;
  }

  /** The paths of the fields in which one record can store what the other does not read. */
  public static List<String> unreadable(Class<?> writer, Class<?> reader) {
    var check = new Compatibility(true);
    check.compare(JsonType.of(writer), JsonType.of(reader), "");
    return check.problems.stream().map(Problem::path).distinct().toList();
  }

  /** Empty if {@code now} can take the place of {@code old} on a channel. */
  public static SequencedSet<Problem> problems(Class<?> old, Class<?> now) {
    var check = new Compatibility(false);
    check.compare(JsonType.of(old), JsonType.of(now), "");
    return check.problems;
  }

  private void compare(JsonType old, JsonType now, String path) {
    if (old instanceof OptionalOf(var item)) {
      compare(item, now, path);
      return;
    }
    switch (now) {
      case OptionalOf(var item) -> compare(old, item, path);
      case Scalar scalar when holds(scalar, old) -> {}
      case EnumOf constants when old instanceof EnumOf was -> compareEnums(was, constants, path);
      case RecordOf record when old instanceof RecordOf was -> compareRecords(was, record, path);
      case SealedOf sealed when old instanceof SealedOf was -> compareSealed(was, sealed, path);
      case ListOf(var item) when old instanceof ListOf(var was) -> compare(was, item, path);
      case ListOf(var item) when old instanceof SetOf(var was) -> compare(was, item, path);
      case SetOf(var item) when old instanceof ListOf(var was) -> compare(was, item, path);
      case SetOf(var item) when old instanceof SetOf(var was) -> compare(was, item, path);
      case MapOf map when old instanceof MapOf was -> {
        compare(was.key(), map.key(), path);
        compare(was.value(), map.value(), path);
      }
      default ->
          report(
              path,
              "has changed from %s to %s. Keep its type, or add an Optional field with a new name.",
              nameOf(old),
              nameOf(now));
    }
  }

  /** Whether this type reads every value of the old one, and finds it by an equal value. */
  private static boolean holds(Scalar now, JsonType old) {
    if (!(old instanceof Scalar was)) {
      return old instanceof EnumOf && now.type == String.class;
    }
    return boxOf(now) == boxOf(was)
        || WIDER.getOrDefault(boxOf(was), Set.of()).contains(boxOf(now))
        || (now.type == BigDecimal.class && was.kind == Scalar.Kind.NUMBER)
        || (now.type == String.class && was.kind == Scalar.Kind.STRING);
  }

  private void compareRecords(RecordOf old, RecordOf now, String path) {
    if (!visited.add(new Pair(old, now))) {
      return;
    } else if (visited.size() > MAX_PAIRS) {
      report("", "has too many nested types to be compared.");
      return;
    }
    var added = new ArrayList<>(now.shape().components);
    var dropped = new ArrayList<String>();
    for (var was : old.shape().components) {
      var component = readerOf(was.jsonName(), now);
      if (component != null) {
        added.remove(component);
        compareComponents(old, was, now, component, path + "." + was.jsonName());
      } else if (!JsonAnnotations.of(now.type()).isRetired(was.jsonName())) {
        dropped.add(was.jsonName());
      }
    }
    for (var component : added) {
      var field = path + "." + component.jsonName();
      if (isRequired(now, component)) {
        report(
            field, "is new, and stored tuples lack it. Mark it @Omittable, or make it Optional.");
      } else if (!dropped.isEmpty() && !onlyWritten) {
        report(
            field,
            "is new while the fields %s are gone, so it would be empty in stored tuples. To rename a"
                + " field, keep its stored name with @JsonProperty. To remove one, name it in @Retired.",
            dropped);
      }
    }
  }

  private void compareComponents(
      RecordOf old, Component was, RecordOf now, Component component, String path) {
    boolean isAlwaysThere = onlyWritten ? isPrimitive(old, was) : isRequired(old, was);
    if (isRequired(now, component) && !isAlwaysThere) {
      report(path, "may be null or missing in stored tuples. Mark it @Omittable.");
    }
    if (!onlyWritten) {
      compareNames(old, was, now, component, path);
    }
    compare(old.typeOf(was), now.typeOf(component), path);
  }

  private void compareNames(
      RecordOf old, Component was, RecordOf now, Component component, String path) {
    if (!was.equals(readerOf(component.jsonName(), old))) {
      reportNewName(path, was.jsonName(), component.jsonName());
    }
    for (var alias : JsonAnnotations.of(old.type()).aliases(was.field().getName())) {
      if (!component.equals(readerOf(alias, now))) {
        report(path, "may be stored as \"%s\". Keep that name in @JsonAlias.", alias);
      }
    }
  }

  private void compareEnums(EnumOf old, EnumOf now, String path) {
    for (var constant : old.type().getEnumConstants()) {
      var was = (Enum<?>) constant;
      var names = new ArrayList<>(List.of(EnumOf.name(was)));
      if (!onlyWritten) {
        names.addAll(JsonAnnotations.of(old.type()).aliases(was.name()));
      }
      for (var name : names) {
        var read = now.find(name);
        if (read == null) {
          report(path, "has lost the constant %s, which stored tuples may have. Keep it.", name);
        } else if (!onlyWritten && old.find(EnumOf.name(read)) == null) {
          reportNewName(path, name, EnumOf.name(read));
        }
      }
    }
  }

  private void compareSealed(SealedOf old, SealedOf now, String path) {
    if (!old.discriminator().equals(now.discriminator())) {
      report(
          path,
          "has its variant's name in \"%s\" in stored tuples. Keep that with @JsonTypeInfo.",
          old.discriminator());
    }
    for (var was : old.records()) {
      var name = old.nameOf(was.type());
      now.records().stream()
          .filter(it -> now.nameOf(it.type()).equals(name))
          .findFirst()
          .ifPresentOrElse(
              variant -> compareRecords(was, variant, path),
              () ->
                  report(
                      path,
                      "has lost the variant %s, which stored tuples may have. Keep it, or give its"
                          + " name to the renamed record with @JsonTypeName.",
                      name));
    }
  }

  /** The new record still reads the old name, but workflows that have the old record run on. */
  private void reportNewName(String path, String old, String now) {
    report(
        path,
        "would be stored with the name \"%s\", which workflows of the earlier program do not find."
            + " Keep the stored name with @JsonProperty(\"%s\").",
        now,
        old);
  }

  private static @Nullable Component readerOf(String name, RecordOf record) {
    var components = record.shape().components;
    return components.stream()
        .filter(it -> it.jsonName().equals(name))
        .findFirst()
        .or(() -> components.stream().filter(it -> it.aliases().contains(name)).findFirst())
        .orElse(null);
  }

  /** In a tuple, any other component may be null or missing. */
  private static boolean isRequired(RecordOf owner, Component component) {
    return !component.omittable() && isPrimitive(owner, component);
  }

  private static boolean isPrimitive(RecordOf owner, Component component) {
    return owner.typeOf(component) instanceof Scalar scalar && scalar.type.isPrimitive();
  }

  private static Class<?> boxOf(Scalar scalar) {
    return MethodType.methodType(scalar.type).wrap().returnType();
  }

  private static String nameOf(JsonType type) {
    return switch (type) {
      case Scalar scalar -> scalar.type.getSimpleName();
      case EnumOf _ -> "an enum";
      case RecordOf _ -> "a record";
      case SealedOf _ -> "a sealed interface";
      case ListOf _ -> "a List";
      case SetOf _ -> "a Set";
      case MapOf _ -> "a Map";
      case OptionalOf(var item) -> nameOf(item);
      case Unsupported(var declared) -> declared.getTypeName();
    };
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is no dependency.
  private void report(String path, String format, Object... arguments) {
    problems.add(new Problem(path, format.formatted(arguments)));
  }
}
