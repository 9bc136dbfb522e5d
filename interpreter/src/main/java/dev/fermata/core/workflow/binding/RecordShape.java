package dev.fermata.core.workflow.binding;

import static java.util.Comparator.comparing;

import dev.fermata.api.Omittable;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Thrown;
import dev.fermata.core.tuple.Json;
import dev.fermata.values.CanonicalWriter;
import dev.fermata.values.ValueEncoder;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The components of one record class, looked up once. */
final class RecordShape {
  private static final ClassValue<RecordShape> KNOWN =
      new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
          try {
            return new RecordShape(type);
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(type.getName() + " is not a proper record.", e);
          }
        }
      };

  /**
   * @param type with the record's own type variables unresolved
   * @param aliases other JSON names to read if the component's own is absent
   * @param zero what it is if it is omitted
   */
  record Component(
      Field field,
      JsonType type,
      String jsonName,
      CanonicalWriter.Name written,
      List<String> aliases,
      boolean omittable,
      @Nullable Object zero)
      implements ValueEncoder.Component {

    /** Returns the name under which {@code fields} holds this component, or null. */
    @Nullable String nameIn(Map<String, Json> fields) {
      return fields.containsKey(jsonName)
          ? jsonName
          : aliases.stream().filter(fields::containsKey).findFirst().orElse(null);
    }
  }

  final List<Component> components = new ArrayList<>();

  /** The components in the order that canonical JSON has them. */
  final List<Component> sorted;

  private final Constructor<?> constructor;

  private RecordShape(Class<?> type) throws ReflectiveOperationException {
    if (!type.isRecord()) {
      throw new NoSuchMethodException("a canonical constructor");
    }
    var annotations = JsonAnnotations.of(type);
    var parameters = new ArrayList<Class<?>>();
    for (var component : type.getRecordComponents()) {
      parameters.add(component.getType());
    }
    for (var component : type.getRecordComponents()) {
      var field = type.getDeclaredField(component.getName());
      field.setAccessible(true);

      components.add(
          new Component(
              field,
              JsonType.of(component.getGenericType()),
              annotations.jsonName(field.getName()),
              new CanonicalWriter.Name(annotations.jsonName(field.getName())),
              annotations.otherNames(field.getName()),
              component.isAnnotationPresent(Omittable.class),
              Array.get(Array.newInstance(field.getType(), 1), 0)));
    }
    sorted = components.stream().sorted(comparing(Component::jsonName)).toList();
    constructor = type.getDeclaredConstructor(parameters.toArray(Class<?>[]::new));
    constructor.setAccessible(true);
  }

  static RecordShape of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** The component with this name in Java, or else in JSON. */
  @Nullable Component component(String name) {
    return components.stream()
        .filter(each -> each.field().getName().equals(name))
        .findAny()
        .or(() -> components.stream().filter(each -> each.jsonName().equals(name)).findAny())
        .orElse(null);
  }

  List<String> names() {
    return components.stream().map(Component::jsonName).toList();
  }

  List<String> javaNames() {
    return components.stream().map(each -> each.field().getName()).toList();
  }

  /** The names of those fields that no component is read from. */
  List<String> undeclared(Map<String, Json> fields) {
    var names = new ArrayList<>(fields.keySet());
    components.forEach(each -> names.remove(each.nameIn(fields)));
    return names;
  }

  Object construct(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      var cause = e.getTargetException();
      Thrown.admit(cause);
      // These say nothing about the values. Anything else is the constructor's way to refuse them.
      if (!Thrown.hasProgramsClass(cause)
          && (cause instanceof Halt
              || cause instanceof StackOverflowError
              || cause instanceof LinkageError)) {
        throw (Error) cause;
      }
      throw new TypeMismatch("is refused: " + Thrown.messageOf(cause));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + constructor, e);
    }
  }
}
