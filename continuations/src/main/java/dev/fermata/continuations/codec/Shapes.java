package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.ObjectShapes.reflect;
import static dev.fermata.continuations.codec.Shape.Kind.MUTABLE;
import static dev.fermata.continuations.codec.Shape.Kind.VALUE;

import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.Cursor;
import dev.fermata.continuations.library.Derived;
import dev.fermata.continuations.library.Entries;
import dev.fermata.continuations.library.EnumCursor;
import dev.fermata.continuations.library.ListCursor;
import dev.fermata.continuations.library.Live;
import dev.fermata.continuations.library.PassingCursor;
import dev.fermata.continuations.library.QueueCursor;
import dev.fermata.continuations.library.ReadOnlyEntry;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Entry;
import java.lang.reflect.Method;
import java.nio.charset.Charset;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The closed set of savable types for one program, by class and by name. */
final class Shapes {
  /** The name of an object that the host took apart. */
  static final String HOSTED = "Hosted";

  /** Prefixes the name of a class without a package, so that it cannot clash with a short name. */
  private static final String NO_PACKAGE = ".";

  private static final List<Class<?>> STAND_INS =
      List.of(
          Cursor.class,
          ListCursor.class,
          QueueCursor.class,
          EnumCursor.class,
          PassingCursor.class,
          ReadOnlyEntry.class,
          Entries.class,
          Live.class);

  private final ClassLoader program;
  private final ClassTable table;
  private final Map<Class<?>, Shape> byType = new ConcurrentHashMap<>();
  private final Map<Class<?>, Shape> exceptions = new ConcurrentHashMap<>();
  private final Map<Class<?>, Shape> copiedExceptions = new ConcurrentHashMap<>();
  private final Map<String, Shape> byName = new ConcurrentHashMap<>();

  Shapes(
      ClassLoader program,
      List<Class<?>> classes,
      Function<Method, Entry> entries,
      ClassTable table) {
    this.program = program;
    this.table = table;
    ValueShapes.BY_TYPE.forEach(this::add);
    CollectionShapes.BY_TYPE.forEach(this::add);
    add(Derived.class, CollectionShapes.DERIVED);
    add(EnumSet.class, CollectionShapes.enumSet());
    add(EnumMap.class, CollectionShapes.enumMap(classes));
    STAND_INS.forEach(
        type -> add(type, ObjectShapes.ofFields(type, false).named(type.getSimpleName())));
    add(
        Class.class,
        Shape.built(Class.class, VALUE, type -> Parts.of(storedName(type)), p -> load(p.get(0))));
    add(
        Entry.class,
        Shape.built(
                Entry.class,
                VALUE,
                e -> Parts.of(e.method().getDeclaringClass(), Entry.signatureOf(e.method())),
                p -> entries.apply(methodOf(p.get(0), p.get(1))))
            .named("Entry"));
    add(
        Continuation.class,
        Shape.filled(
                Continuation.class,
                MUTABLE,
                continuation -> Parts.of(continuation.entry()),
                p -> p.<Entry>get(0).start(),
                continuation -> new Parts(continuation.state()),
                (continuation, p) -> continuation.restoreState(p.values()))
            .named("Continuation"));
  }

  static boolean isJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }

  boolean isProgram(Class<?> type) {
    return !type.isArray() && type.getClassLoader() == program;
  }

  /** Whether this is a class of the host, which {@link HostObjects} may save and copy. */
  boolean isHosts(Class<?> type) {
    return type.getClassLoader() != program
        && !isJdk(type)
        && !type.isArray()
        && !Derived.isDerived(type)
        && !type.getPackageName().equals(Cursor.class.getPackageName())
        && !type.getPackageName().equals(Entry.class.getPackageName());
  }

  Shape of(Class<?> type) {
    Shape known = byType.get(type);
    if (known == null) {
      known = discover(type);
      known = known.named(table.storedName(known.name()));
      if (!type.isArray() && type.getPackageName().isEmpty()) {
        known = known.named(NO_PACKAGE + known.name());
      }
      byType.put(type, known);
    }
    return known;
  }

  /** The best shape for this value. It refuses a value that it would change. */
  Shape exactlyOf(Object value) {
    Class<?> type = value.getClass();
    Shape exact = ExactShapes.of(value);
    exact = exact == null ? IdentityShapes.of(value) : exact;
    if (exact != null) {
      return exact;
    }
    return ExactShapes.checked(value, value instanceof Throwable ? ofException(type) : of(type));
  }

  /** The same for a copy, which never leaves this JVM. */
  Shape ofACopy(Object value) {
    return value instanceof Throwable && ExceptionShapes.needsFieldsOfTheJdk(value.getClass())
        ? copiedExceptions.computeIfAbsent(value.getClass(), ExceptionShapes::withFieldsOfTheJdk)
        : exactlyOf(value);
  }

  private Shape ofException(Class<?> type) {
    return exceptions.computeIfAbsent(type, _ -> ExceptionShapes.extending(of(type), type));
  }

  Shape named(String name) {
    if (name.startsWith(ExceptionShapes.PREFIX)) {
      return ofException(classOfShape(name.substring(ExceptionShapes.PREFIX.length())));
    }
    Shape exact = IdentityShapes.named(name);
    exact = exact != null ? exact : ExactShapes.named(name);
    if (exact != null) {
      return exact;
    }
    return byName.computeIfAbsent(name, _ -> of(classOfShape(name)));
  }

  private Class<?> classOfShape(String name) {
    return load(name.startsWith(NO_PACKAGE) ? name.substring(1) : name);
  }

  private Shape discover(Class<?> type) {
    if (type.isArray()) {
      return ObjectShapes.ofArray(type);
    }
    if (Throwable.class.isAssignableFrom(type)) {
      return ObjectShapes.ofException(type.asSubclass(Throwable.class));
    }
    if (type.getClassLoader() == program) {
      return ObjectShapes.ofFields(type, true); // This includes its enums, which are constants.
    }
    if (Enum.class.isAssignableFrom(type)) {
      return ObjectShapes.ofEnum(type.isEnum() ? type : type.getSuperclass());
    }
    if (Charset.class.isAssignableFrom(type)) {
      return of(Charset.class);
    }
    if (Derived.isDerived(type)) {
      return CollectionShapes.DERIVED;
    }
    if (EnumSet.class.isAssignableFrom(type)) {
      return of(EnumSet.class);
    }
    if (isHosts(type) && type.getSuperclass() == AbstractList.class) {
      return ObjectShapes.ofFields(type, false); // A list cannot well be a record.
    }
    return type.isRecord() && !isJdk(type)
        ? ObjectShapes.ofRecord(type)
        : Shape.unsavable(type, MUTABLE);
  }

  private void add(Class<?> type, Shape shape) {
    byType.put(type, shape);
    byName.put(shape.name(), shape);
  }

  private String storedName(Class<?> type) {
    return table.storedName(type.getName());
  }

  private Class<?> load(String storedName) {
    var name = table.javaName(storedName);
    Class<?> primitive = Class.forPrimitiveName(name);
    return primitive != null ? primitive : reflect(() -> Class.forName(name, false, program));
  }

  private static Method methodOf(Class<?> type, String signature) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(method -> Entry.signatureOf(method).equals(signature))
        .findFirst()
        .orElseThrow();
  }
}
