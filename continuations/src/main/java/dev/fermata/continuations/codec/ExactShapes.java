package dev.fermata.continuations.codec;

import static java.util.Objects.requireNonNull;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.ClassNames;
import dev.fermata.continuations.library.Joiners;
import dev.fermata.continuations.library.Portable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shapes that take precedence over those in {@link Shapes}, which would restore these values as
 * something a little different, or not at all. They are kept apart because the numbers of a
 * program's constants depend on the others.
 */
final class ExactShapes {
  private static final Map<String, Shape> BY_NAME = new HashMap<>();
  private static final Map<Class<?>, Shape> BY_TYPE = new HashMap<>();
  private static final Map<String, Object> CONSTANTS = new HashMap<>();
  private static final IdentityHashMap<Object, String> CONSTANT_NAMES = new IdentityHashMap<>();

  /** A static field of the JDK, saved by its name so that {@code ==} still holds. */
  private static final Shape CONSTANT =
      Shape.built(
              Object.class,
              Kind.VALUE,
              value -> Parts.of(CONSTANT_NAMES.get(value)),
              p -> requireNonNull(CONSTANTS.get(p.<String>get(0))))
          .named("JdkConstant");

  static {
    BY_NAME.put(CONSTANT.name(), CONSTANT);
    TreeShapes.ALL.forEach(shape -> BY_NAME.put(shape.name(), shape));
    List.of(
            BigDecimal.class,
            BigInteger.class,
            MathContext.class,
            Duration.class,
            Period.class,
            Instant.class,
            LocalDate.class,
            LocalTime.class,
            LocalDateTime.class,
            OffsetTime.class,
            OffsetDateTime.class,
            ZoneOffset.class,
            WeekFields.class,
            DateTimeFormatter.class,
            Locale.class,
            ByteOrder.class,
            Portable.class)
        .forEach(ExactShapes::addConstantsOf);

    add(
        Collections.<Object>singletonList(0),
        list -> Parts.of(list.getFirst()),
        p -> Collections.singletonList(p.get(0)));
    add(
        Collections.<Object>nCopies(1, 0),
        list -> Parts.of(list.size(), list.isEmpty() ? null : list.getFirst()),
        p -> Collections.nCopies(p.<Integer>get(0), p.get(1)));
    add(
        Collections.<Object>singleton(0),
        set -> new Parts(set.toArray()),
        p -> Collections.singleton(p.get(0)));
    add(
        Collections.<Object, Object>singletonMap(0, 0),
        map -> Parts.of(map.keySet().toArray()[0], map.values().toArray()[0]),
        p -> Collections.singletonMap(p.get(0), p.get(1)));
    add(
        Map.<Object, Object>entry(0, 0),
        entry -> Parts.of(entry.getKey(), entry.getValue()),
        p -> Map.entry(p.get(0), p.get(1)));
    add(
        new StringJoiner(""),
        ExactShapes::joinerParts,
        p -> Joiners.rebuild(p.get(0), p.get(1), p.get(2), p.get(3), p.get(4)));
    addStringBuffer();
    addReversedLinkedList();
    add(
        new IntSummaryStatistics(),
        it -> Parts.of(it.getCount(), it.getMin(), it.getMax(), it.getSum()),
        p ->
            new IntSummaryStatistics(
                p.<Long>get(0), p.<Integer>get(1), p.<Integer>get(2), p.<Long>get(3)));
    add(
        new LongSummaryStatistics(),
        it -> Parts.of(it.getCount(), it.getMin(), it.getMax(), it.getSum()),
        p ->
            new LongSummaryStatistics(
                p.<Long>get(0), p.<Long>get(1), p.<Long>get(2), p.<Long>get(3)));
  }

  private ExactShapes() {}

  static @Nullable Shape of(Object value) {
    var tree = TreeShapes.of(value);
    if (tree != null) {
      return tree;
    }
    return CONSTANT_NAMES.containsKey(value) ? CONSTANT : BY_TYPE.get(value.getClass());
  }

  static @Nullable Shape named(String name) {
    return BY_NAME.get(name);
  }

  /** Returns the shape, or one that refuses the value if it would not come back as it is. */
  static Shape checked(Object value, Shape shape) {
    return new Shape(
        shape.name(),
        shape.kind(),
        _ -> {
          requireFit(value);
          return shape.head().apply(value);
        },
        shape.create(),
        shape.body(),
        shape.fill());
  }

  private static void requireFit(Object value) {
    switch (value) {
      case URI uri when !isSpelledByItsText(uri) ->
          throw new Shape.Unfit("Its text means another URI: make it with URI.create");
      case Class<?> type when ClassNames.isNumbered(type) ->
          throw new Shape.Unfit("Only this JVM knows it by its name: keep the name instead");
      case Throwable thrown when hasFieldsOfTheJdk(thrown.getClass()) ->
          throw new Shape.Unfit("It has fields that only the JDK can set: keep what it tells");
      default -> {}
    }
  }

  private static boolean isSpelledByItsText(URI uri) {
    try {
      return new URI(uri.toString()).equals(uri);
    } catch (URISyntaxException _) {
      return false;
    }
  }

  /** The exceptions left out are those whose fields a program has no way to read. */
  static boolean hasFieldsOfTheJdk(Class<?> type) {
    return type != Throwable.class
        && type != NullPointerException.class
        && type != DateTimeParseException.class
        && ((Shapes.isJdk(type)
                && Arrays.stream(type.getDeclaredFields())
                    .anyMatch(field -> !Modifier.isStatic(field.getModifiers())))
            || hasFieldsOfTheJdk(type.getSuperclass()));
  }

  private static Parts joinerParts(StringJoiner joiner) {
    var parts = Joiners.partsOf(joiner);
    if (parts == null) {
      throw new Shape.Unfit("Its delimiter is not known: use a StringBuilder");
    }
    return new Parts(parts);
  }

  @SuppressWarnings("JdkObsolete")
  private static void addStringBuffer() {
    add(new StringBuffer(), it -> Parts.of(it.toString()), p -> new StringBuffer(p.<String>get(0)));
  }

  @SuppressWarnings("JdkObsolete")
  private static void addReversedLinkedList() {
    add(
        new LinkedList<>().reversed(),
        view -> Parts.of(view.reversed()),
        p -> p.<LinkedList<Object>>get(0).reversed());
  }

  private static void addConstantsOf(Class<?> type) {
    var fields = new ArrayList<>(List.of(type.getFields()));
    fields.removeIf(field -> field.getType().isPrimitive());
    fields.sort(Comparator.comparing(Field::getName));
    for (var field : fields) {
      Object held = ObjectShapes.reflect(() -> field.get(null));
      Object value = held instanceof DateTimeFormatter it ? Portable.inRootLocale(it) : held;
      String name = type.getSimpleName() + "." + field.getName();
      CONSTANTS.put(name, value);
      CONSTANT_NAMES.putIfAbsent(value, name);
    }
  }

  /** Gives a shape to the sample's class. {@link Copy} decides by the other shape what to share. */
  @SuppressWarnings("unchecked")
  private static <T> void add(T sample, Function<T, Parts> head, Function<Parts, T> create) {
    Shape shape = Shape.built((Class<T>) sample.getClass(), Kind.MUTABLE, head, create);
    BY_TYPE.put(sample.getClass(), shape);
    BY_NAME.put(shape.name(), shape);
  }
}
