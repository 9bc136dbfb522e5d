package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.Shape.Kind.FLAT;
import static dev.fermata.continuations.codec.Shape.Kind.HOLDER;
import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;
import static dev.fermata.continuations.codec.Shape.Kind.VALUE;
import static java.lang.invoke.MethodType.methodType;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Ordered;
import dev.fermata.continuations.runtime.Location;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map.Entry;
import org.jspecify.annotations.Nullable;

/** Shapes that reflection finds: those of arrays, enums, exceptions and classes outside the JDK. */
final class ObjectShapes {
  private ObjectShapes() {}

  static Shape ofArray(Class<?> type) {
    return Shape.filled(
            Object.class,
            MUTABLE,
            array -> Parts.of(Array.getLength(array)),
            parts -> Array.newInstance(type.componentType(), parts.<Integer>get(0)),
            array -> {
              Object[] elements = new Object[Array.getLength(array)];
              Arrays.setAll(elements, i -> Array.get(array, i));
              return new Parts(elements);
            },
            (array, parts) -> {
              for (int i = 0; i < parts.size(); i++) {
                Array.set(array, i, parts.get(i));
              }
            })
        .named(type.getName());
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  static Shape ofEnum(Class type) {
    return Shape.built(
            Enum.class, VALUE, e -> Parts.of(e.name()), p -> Enum.valueOf(type, p.<String>get(0)))
        .named(type.getName());
  }

  /**
   * Returns the shape of a class that is restored field by field. No constructor runs, since its
   * computation would be repeated. The loader makes a program's record fields writable for this.
   */
  static <T> Shape ofFields(Class<T> type, boolean withTransient) {
    Field[] fields = fieldsOf(type, withTransient);
    boolean immutable =
        type.isRecord() || Arrays.stream(fields).allMatch(f -> Modifier.isFinal(f.getModifiers()));
    boolean flat =
        Arrays.stream(fields)
            .map(Field::getType)
            .allMatch(t -> t.isPrimitive() || t == String.class);
    if (SimpleImmutableEntry.class.isAssignableFrom(type)) {
      return ofEntry(type, fields, immutable ? HOLDER : MUTABLE);
    }
    var blank = bypassing(type, Object.class);
    return Shape.filled(
        type,
        !immutable ? MUTABLE : flat ? FLAT : HOLDER,
        _ -> Parts.NONE,
        _ -> type.cast(reflect(blank::newInstance)),
        object -> read(fields, object),
        (object, parts) -> write(fields, object, parts));
  }

  /** Whether it is a program's object whose body is its fields, so that it can be filled twice. */
  static boolean isOnlyFields(Object object) {
    return Ordered.isProgramMade(object) && !(object instanceof Throwable);
  }

  /** Guava's map entries extend the JDK's, whose key and value only its constructor can set. */
  private static <T> Shape ofEntry(Class<T> type, Field[] fields, Shape.Kind kind) {
    var withBoth = bypassing(type, SimpleImmutableEntry.class, Object.class, Object.class);
    return Shape.filled(
        type,
        kind,
        entry -> Parts.of(((Entry<?, ?>) entry).getKey(), ((Entry<?, ?>) entry).getValue()),
        head -> type.cast(reflect(() -> withBoth.newInstance(head.values()))),
        object -> read(fields, object),
        (object, parts) -> write(fields, object, parts));
  }

  /**
   * A host's record, whose fields only its constructor can set. A record may gain components at its
   * end, if it keeps a constructor for those that stored checkpoints have.
   */
  static <T> Shape ofRecord(Class<T> type) {
    RecordComponent[] components = type.getRecordComponents();
    Field[] fields =
        Arrays.stream(components)
            .map(component -> reflect(() -> type.getDeclaredField(component.getName())))
            .toArray(Field[]::new);
    Class<?>[] types = Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new);
    Constructor<T> canonical = constructorOf(type, types);
    Field.setAccessible(fields, true);
    return Shape.built(
        type,
        HOLDER,
        record -> read(fields, record),
        parts -> {
          var constructor =
              parts.size() < types.length
                  ? constructorOf(type, Arrays.copyOf(types, parts.size()))
                  : canonical;
          return reflect(() -> constructor.newInstance(parts.values()));
        });
  }

  private static <T> Constructor<T> constructorOf(Class<T> type, Class<?>[] parameters) {
    Constructor<T> constructor = reflect(() -> type.getDeclaredConstructor(parameters));
    constructor.setAccessible(true);
    return constructor;
  }

  /**
   * Returns an exception's shape: its message, causes and fields, and the program's top stack line.
   */
  static Shape ofException(Class<? extends Throwable> type) {
    if (!keepsOnlyItsMessage(type)) {
      return Shape.unsavable(type, MUTABLE);
    }
    Field[] fields = fieldsOf(type, true);
    var withMessage = bypassing(type, Throwable.class, String.class);
    return Shape.filled(
            Throwable.class,
            MUTABLE,
            thrown -> {
              Location origin = Location.of(thrown);
              return Parts.of(
                  asTheJdkSees(thrown, "getMessage", String.class),
                  origin.file().intern(), // Interned, to keep its identity across a restore.
                  origin.line());
            },
            head -> {
              var thrown = (Throwable) reflect(() -> withMessage.newInstance(head.<Object>get(0)));
              setOrigin(thrown, head.get(1), head.<Integer>get(2));
              return thrown;
            },
            thrown -> {
              Object[] own = read(fields, thrown).values();
              Object[] parts = Arrays.copyOf(own, own.length + 2);
              parts[own.length] = asTheJdkSees(thrown, "getCause", Throwable.class);
              parts[own.length + 1] = thrown.getSuppressed();
              return new Parts(parts);
            },
            (thrown, parts) -> {
              write(fields, thrown, parts);
              if (parts.values()[fields.length] instanceof Throwable cause) {
                thrown.initCause(cause);
              }
              Arrays.stream(parts.<Throwable[]>get(fields.length + 1))
                  .forEach(thrown::addSuppressed);
            })
        .named(type.getName());
  }

  static boolean keepsOnlyItsMessage(Class<?> exception) {
    if (!Shapes.isJdk(exception)) {
      return keepsOnlyItsMessage(exception.getSuperclass());
    }
    Class<?> author = reflect(() -> exception.getMethod("getMessage")).getDeclaringClass();
    return author == Throwable.class || author == NullPointerException.class;
  }

  static void setOrigin(Throwable thrown, String file, int line) {
    var frame =
        new StackTraceElement(Location.LOADER_NAME, null, null, "restored", "at", file, line);
    thrown.setStackTrace(new StackTraceElement[] {frame});
  }

  /** A shape with only a body: the fields that the class has outside the JDK. */
  static Shape ofOwnFields(Class<?> type) {
    Field[] fields = fieldsOf(type, true);
    return Shape.filled(
        Object.class,
        MUTABLE,
        _ -> Parts.NONE,
        _ -> new Object(),
        object -> read(fields, object),
        (object, parts) -> write(fields, object, parts));
  }

  /** Calls a getter of {@code Throwable} without going through an override that would add to it. */
  private static @Nullable Object asTheJdkSees(Throwable thrown, String getter, Class<?> result) {
    if (Shapes.isJdk(thrown.getClass())) {
      return result == String.class ? thrown.getMessage() : thrown.getCause();
    }
    return callTheJdks(thrown, getter, methodType(result));
  }

  /** Sets the cause without going through an override, which the program has run already. */
  static void initCause(Throwable thrown, @Nullable Throwable cause) {
    if (Shapes.isJdk(thrown.getClass())) {
      thrown.initCause(cause);
    } else {
      var _ = callTheJdks(thrown, "initCause", methodType(Throwable.class, Throwable.class), cause);
    }
  }

  private static @Nullable Object callTheJdks(
      Throwable thrown, String method, MethodType type, @Nullable Object... arguments) {
    Class<?> first = thrown.getClass();
    while (!Shapes.isJdk(first.getSuperclass())) {
      first = first.getSuperclass();
    }
    try {
      return MethodHandles.privateLookupIn(first, MethodHandles.lookup())
          .findSpecial(first.getSuperclass(), method, type, first)
          .bindTo(thrown)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + method + " of " + thrown.getClass(), e);
    }
  }

  /** The fields that a class has outside the JDK, in an order that every JVM agrees on. */
  private static Field[] fieldsOf(Class<?> type, boolean withTransient) {
    int skipped = Modifier.STATIC | (withTransient ? 0 : Modifier.TRANSIENT);
    List<Field> fields = new ArrayList<>();
    for (Class<?> level = type; !Shapes.isJdk(level); level = level.getSuperclass()) {
      Arrays.stream(level.getDeclaredFields())
          .filter(field -> (field.getModifiers() & skipped) == 0)
          .sorted(Comparator.comparing(Field::getName))
          .forEach(fields::add);
    }
    fields.forEach(field -> field.setAccessible(true));
    return fields.toArray(Field[]::new);
  }

  private static Parts read(Field[] fields, Object object) {
    Object[] values = new Object[fields.length];
    try {
      for (int i = 0; i < values.length; i++) {
        values[i] = fields[i].get(object);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
    return new Parts(values);
  }

  private static void write(Field[] fields, Object object, Parts parts) {
    try {
      for (int i = 0; i < fields.length; i++) {
        fields[i].set(object, parts.get(i));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns a constructor of {@code type} that runs only the given constructor of {@code base}. The
   * JDK exports this for serializers. It is looked up by name since javac's warning cannot be
   * suppressed.
   */
  static Constructor<?> bypassing(Class<?> type, Class<?> base, Class<?>... parameters) {
    return reflect(
        () -> {
          Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
          return (Constructor<?>)
              factory
                  .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                  .invoke(
                      factory.getMethod("getReflectionFactory").invoke(null),
                      type,
                      base.getDeclaredConstructor(parameters));
        });
  }

  interface Reflective<T> {
    T call() throws ReflectiveOperationException;
  }

  static <T> T reflect(Reflective<T> action) {
    try {
      return action.call();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
