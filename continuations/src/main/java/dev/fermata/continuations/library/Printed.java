package dev.fermata.continuations.library;

import java.lang.reflect.Modifier;
import java.security.MessageDigest;
import java.text.Format;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collector;
import java.util.stream.Gatherer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of an object on its way into text, if the JDK might print an identity hash for it
 * or for something inside it. It prints what the JDK would, with a class's name for each identity.
 */
public final class Printed {
  private static final String STATISTICS = "%s{count=%d, sum=%s, min=%s, average=%f, max=%s}";

  private static final ClassValue<Class<?>> AUTHOR_OF_TO_STRING =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          try {
            var method = type.getMethod("toString");
            // The toString that javac writes for a record is final.
            boolean generated = type.isRecord() && Modifier.isFinal(method.getModifiers());
            return generated && !Ordered.isProgramClass(type)
                ? Record.class
                : method.getDeclaringClass();
          } catch (NoSuchMethodException e) {
            throw new LinkageError("every class has toString", e);
          }
        }
      };

  private static final Pattern LITERAL_OR_DEFAULTING =
      Pattern.compile("('[^']*+')|(\\$DefaultValueParser)@\\p{XDigit}+");

  private final Object value;

  private Printed(Object value) {
    this.value = value;
  }

  /** Returns the value itself, or an object that prints in its place. */
  public static @Nullable Object of(@Nullable Object value) {
    return value == null || value instanceof String || printsItself(value)
        ? value
        : new Printed(value);
  }

  private static boolean printsItself(Object value) {
    Class<?> author = AUTHOR_OF_TO_STRING.get(value.getClass());
    if (author == Object.class || author == Record.class || Derived.isDerived(author)) {
      return false;
    }
    return Ordered.isProgramClass(author)
        || !(isOpaque(value)
            || (value instanceof Class<?> type && ClassNames.isNumbered(type))
            || value instanceof Collection
            || value instanceof Map
            || value instanceof Map.Entry
            || value instanceof Optional
            || value instanceof AtomicReference
            || value instanceof Throwable
            || value instanceof DateTimeFormatter
            || value instanceof IntSummaryStatistics
            || value instanceof LongSummaryStatistics
            || value instanceof DoubleSummaryStatistics);
  }

  /**
   * Whether the JDK's text for it holds identities, an order of hashes or the machine's language,
   * in parts that cannot be reached. It shows its class's name instead.
   */
  private static boolean isOpaque(Object value) {

    return value instanceof Collector
        || value instanceof Gatherer
        || value instanceof Spliterator
        || value instanceof Format
        || value instanceof MessageDigest
        || value.getClass().getName().equals("java.time.format.Parsed");
  }

  /** Like {@link #of}, for each argument of a format. */
  static @Nullable Object[] each(@Nullable Object[] values) {
    return values == null ? values : Arrays.stream(values).map(Printed::of).toArray();
  }

  /** Like {@link #each}, but arrays stay arrays, for those who print their elements. */
  static @Nullable Object[] deeply(@Nullable Object[] values) {
    return values == null ? values : deeply(values, new IdentityHashMap<>());
  }

  private static @Nullable Object[] deeply(
      @Nullable Object[] values, IdentityHashMap<Object, @Nullable Object[]> copies) {
    var copy = copies.get(values);
    if (copy == null) {
      copy = new Object[values.length];
      copies.put(values, copy);
      for (int i = 0; i < copy.length; i++) {
        copy[i] =
            switch (values[i]) {
              case null -> null;
              case Object[] inner -> deeply(inner, copies);
              case Object other -> other.getClass().isArray() ? other : of(other);
            };
      }
    }
    return copy;
  }

  /** Like {@link #each} for a {@code MessageFormat}, which formats any number as a number. */
  public static @Nullable Object forMessage(@Nullable Object arguments) {
    return arguments instanceof Object[] values
        ? Arrays.stream(values).map(it -> it instanceof Number ? it : of(it)).toArray()
        : arguments;
  }

  /** For a {@code super.toString()} that reaches one of the JDK's collections or entries. */
  public static String contents(Object value) {
    return switch (value) {
      case Collection<?> elements -> {
        var text = new StringJoiner(", ", "[", "]");
        for (Object element : elements) {
          text.add(inside(value, element, "(this Collection)"));
        }
        yield text.toString();
      }
      case Map<?, ?> map -> {
        var text = new StringJoiner(", ", "{", "}");
        for (var entry : map.entrySet()) {
          String key = inside(value, entry.getKey(), "(this Map)");
          text.add(key + "=" + inside(value, entry.getValue(), "(this Map)"));
        }
        yield text.toString();
      }
      case Map.Entry<?, ?> entry -> text(entry.getKey()) + "=" + text(entry.getValue());
      default -> Text.nameOf(value);
    };
  }

  private static String inside(Object container, @Nullable Object part, String itself) {
    return part == container ? itself : text(part);
  }

  private static String text(@Nullable Object value) {
    return String.valueOf(of(value));
  }

  @Override
  public String toString() {
    if (AUTHOR_OF_TO_STRING.get(value.getClass()) == Object.class || isOpaque(value)) {
      return Text.nameOf(value);
    }
    Object wrapped = Wrappers.unwrapped(value);
    return switch (value) {
      case Object _ when wrapped != value -> text(wrapped);

      case Object _ when Derived.isDerived(value.getClass()) -> text(Derived.behind(value));
      case Class<?> type -> "class " + ClassNames.getName(type);
      case Optional<?> optional ->
          optional.isEmpty() ? "Optional.empty" : "Optional[" + text(optional.get()) + "]";
      case AtomicReference<?> box -> text(box.get());
      case Throwable thrown -> Messages.portable(thrown, thrown.toString());
      case DateTimeFormatter formatter -> withoutIdentity(formatter);
      case IntSummaryStatistics it ->
          statistics(it.getCount(), it.getSum(), it.getMin(), it.getAverage(), it.getMax());
      case LongSummaryStatistics it ->
          statistics(it.getCount(), it.getSum(), it.getMin(), it.getAverage(), it.getMax());
      case DoubleSummaryStatistics it ->
          statistics(it.getCount(), it.getSum(), it.getMin(), it.getAverage(), it.getMax());
      case Record record -> components(record);
      default -> contents(value);
    };
  }

  /**
   * One of a formatter's parts has no {@code toString}, and they cannot be reached. The program's
   * own text is in the quoted literals, which stay as they are.
   */
  private static String withoutIdentity(DateTimeFormatter formatter) {
    return LITERAL_OR_DEFAULTING.matcher(formatter.toString()).replaceAll("$1$2");
  }

  /** The JDK would use the machine's locale. */
  private String statistics(long count, Number sum, Number min, double average, Number max) {
    String format = sum instanceof Double ? STATISTICS.replace("=%s", "=%f") : STATISTICS;
    String name = value.getClass().getSimpleName();
    return String.format(Locale.ROOT, format, name, count, sum, min, average, max);
  }

  private static String components(Record record) {
    Class<?> type = record.getClass();
    if (!Modifier.isPublic(type.getModifiers())) {
      return record.toString();
    }
    var text = new StringJoiner(", ", type.getSimpleName() + "[", "]");
    for (var component : type.getRecordComponents()) {
      Object part = Derived.call(component.getAccessor(), record, null);
      text.add(component.getName() + "=" + text(part));
    }
    return text.toString();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Printed printed && printed.value == value;
  }

  /** For {@code %h}. */
  @Override
  public int hashCode() {
    return Hashes.of(value);
  }
}
