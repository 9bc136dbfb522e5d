package dev.fermata.core.workflow.binding;

import static java.util.Comparator.comparing;

import dev.fermata.api.Omittable;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The components of one record class, looked up once. */
public final class Shape {
  private static final ClassValue<Shape> KNOWN =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          try {
            return new Shape(type);
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(type.getName() + " is not a proper record.", e);
          }
        }
      };

  record Component(String name, Type type, Field field, boolean omittable) {
    /** Reads the field, not the accessor, which could be any code at all. */
    @Nullable Object of(Record record) {
      try {
        return field.get(record);
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot read " + field, e);
      }
    }
  }

  final List<Component> components = new ArrayList<>();

  /** The same, in the order that canonical JSON has them. */
  final Component[] byName;

  private final Constructor<?> constructor;

  private Shape(Class<?> type) throws ReflectiveOperationException {
    if (!type.isRecord()) {
      throw new NoSuchMethodException("a canonical constructor");
    }
    var parameters = new ArrayList<Class<?>>();
    for (var component : type.getRecordComponents()) {
      var field = type.getDeclaredField(component.getName());
      field.setAccessible(true);
      boolean omittable = component.isAnnotationPresent(Omittable.class);
      components.add(new Component(field.getName(), component.getGenericType(), field, omittable));
      parameters.add(component.getType());
    }
    byName = components.stream().sorted(comparing(Component::name)).toArray(Component[]::new);
    constructor = type.getDeclaredConstructor(parameters.toArray(Class<?>[]::new));
    constructor.setAccessible(true);
  }

  static Shape of(Class<?> type) {
    return KNOWN.get(type);
  }

  /** Refuses a path that no tuple of this type can have, since it would silently never match. */
  public static void checkPath(Class<?> type, List<String> path) {
    for (var name : path) {
      if (!type.isRecord()) {
        return; // A map or an optional: its keys are not known in advance.
      }
      var component = of(type).component(name);
      if (component == null) {
        throw new IllegalArgumentException(
            "%s has no field \"%s\". It has %s."
                .formatted(type.getSimpleName(), name, of(type).names()));
      }
      type = component.field().getType();
    }
  }

  @Nullable Component component(String name) {
    return components.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
  }

  List<String> names() {
    return components.stream().map(Component::name).toList();
  }

  Object construct(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error && !(error instanceof AssertionError)) {
        throw error;
      }
      var cause = e.getTargetException();
      throw new Misfit("is refused: " + (cause.getMessage() == null ? cause : cause.getMessage()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + constructor, e);
    }
  }
}
