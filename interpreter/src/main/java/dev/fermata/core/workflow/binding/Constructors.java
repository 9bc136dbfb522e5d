package dev.fermata.core.workflow.binding;

import dev.fermata.continuations.loader.CanonicalConstructor;
import dev.fermata.continuations.loader.Tidying;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which values of a tuple the constructors of its records may change as they read it. A shard
 * cannot run those, so it can test only the other values.
 */
public final class Constructors {
  /** The components that a record's own constructor may change. */
  private static final ClassValue<Set<String>> CHANGED =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          var constructor = CanonicalConstructor.of(record);
          var changed = new HashSet<String>();
          for (var component : RecordShape.of(record).components) {
            var name = component.field().getName();
            if (!constructor.stored().contains(name)
                || (!constructor.untouched().contains(name) && isMutable(component.type()))) {
              changed.add(name);
            }
          }
          return changed;
        }
      };

  private static final ClassValue<Boolean> CHANGE_ANYTHING =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> record) {
          return mayChange(JsonType.of(record), List.of());
        }
      };

  /** Those of the changed components that are single values, and are only tidied. */
  private static final ClassValue<Map<String, Tidying>> TIDIED =
      new ClassValue<>() {
        @Override
        protected Map<String, Tidying> computeValue(Class<?> record) {
          var tidied = new HashMap<String, Tidying>();
          for (var component : RecordShape.of(record).components) {
            var name = component.field().getName();
            var type = component.type() instanceof OptionalOf(var item) ? item : component.type();
            if (changes(record, component)
                && (type instanceof Scalar || type instanceof JsonType.EnumOf)) {
              Tidying.of(record, name).ifPresent(it -> tidied.put(name, it));
            }
          }
          return tidied;
        }
      };

  private Constructors() {}

  /** Whether the record's own constructor may change this component. */
  static boolean changes(Class<?> record, RecordShape.Component component) {
    return CHANGED.get(record).contains(component.field().getName());
  }

  static @Nullable Tidying tidyingOf(Class<?> record, RecordShape.Component component) {
    return TIDIED.get(record).get(component.field().getName());
  }

  /** Whether any value of this record, at any depth, may be read otherwise than it is stored. */
  public static boolean mayChange(Class<?> record) {
    return CHANGE_ANYTHING.get(record);
  }

  /** The same for the value at a dotted path. */
  public static boolean mayChange(Class<?> record, String path) {
    return mayChange(record) && mayChange(JsonType.of(record), List.of(path.split("\\.", -1)));
  }

  private static boolean mayChange(JsonType type, List<String> path) {
    if (path.isEmpty()) {
      return holds(
          type,
          it -> it instanceof RecordOf record && !CHANGED.get(record.type()).isEmpty(),
          new HashSet<>());
    }
    var rest = path.subList(1, path.size());
    return switch (type) {
      case RecordOf record -> {
        var it = record.shape().component(path.getFirst());
        yield it != null && (changes(record.type(), it) || mayChange(record.typeOf(it), rest));
      }
      case SealedOf sealed -> sealed.records().stream().anyMatch(it -> mayChange(it, path));
      case OptionalOf(var item) -> mayChange(item, path);
      case MapOf(_, var value) -> mayChange(value, rest);
      default -> false;
    };
  }

  /** A type variable counts, since it may stand for a collection. */
  private static boolean isMutable(JsonType type) {
    return holds(
        type,
        it ->
            it instanceof ListOf
                || it instanceof SetOf
                || it instanceof MapOf
                || it instanceof JsonType.Unsupported,
        new HashSet<>());
  }

  /** Opens each record once, and its type arguments apart, since a generic type can unfold. */
  private static boolean holds(JsonType type, Predicate<JsonType> wanted, Set<Class<?>> opened) {
    Stream<JsonType> parts =
        switch (type) {
          case RecordOf record when opened.add(record.type()) ->
              Stream.concat(
                  record.arguments().stream(),
                  record.shape().components.stream().map(RecordShape.Component::type));
          case RecordOf record -> record.arguments().stream();
          case SealedOf sealed -> sealed.variants().stream();
          case ListOf(var item) -> Stream.of(item);
          case SetOf(var item) -> Stream.of(item);
          case OptionalOf(var item) -> Stream.of(item);
          case MapOf(_, var value) -> Stream.of(value);
          default -> Stream.empty();
        };
    return wanted.test(type) || parts.anyMatch(part -> holds(part, wanted, opened));
  }
}
