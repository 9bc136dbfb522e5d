package dev.fermata.continuations.codec;

import dev.fermata.continuations.codec.Shape.Kind;
import dev.fermata.continuations.codec.Shape.Parts;
import dev.fermata.continuations.library.JdkCaches;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shapes of values that keep {@code ==} for what the JDK caches, and for the parts that a value
 * hands out.
 */
final class IdentityShapes {
  private static final Map<String, Shape> BY_NAME = new HashMap<>();
  private static final Map<Class<?>, Shape> BY_TYPE = new HashMap<>();

  /** An object's index in this list is in checkpoints, so add only at the end. */
  private static final List<Object> CACHED = new ArrayList<>();

  private static final IdentityHashMap<Object, Integer> NUMBERS = new IdentityHashMap<>();

  private static final Shape OF_CACHED =
      Shape.built(
              Object.class,
              Kind.VALUE,
              value -> Parts.of(NUMBERS.get(value)),
              p -> CACHED.get(p.<Integer>get(0)))
          .named("JdkCached");

  private static final Shape OF_INTERNED =
      Shape.built(
              String.class,
              Kind.VALUE,
              text -> Parts.of(new String(text.toCharArray())),
              p -> p.<String>get(0).intern())
          .named("Interned");

  private static final Shape OF_NEW_BOX =
      Shape.built(Object.class, Kind.VALUE, box -> Parts.of(cachedBox(box)), p -> newBox(p.get(0)))
          .named("NewBox");

  static {
    BY_NAME.put(OF_INTERNED.name(), OF_INTERNED);
    BY_NAME.put(OF_NEW_BOX.name(), OF_NEW_BOX);
    for (int i = -16; i <= 16; i++) {
      CACHED.add(BigInteger.valueOf(i));
      CACHED.add(BigDecimal.valueOf(i));
      CACHED.add(BigDecimal.valueOf(0, i));
    }
    List.of(ChronoUnit.values()).forEach(unit -> CACHED.add(unit.getDuration()));
    CACHED.add(IsoFields.QUARTER_YEARS.getDuration());
    CACHED.add(IsoFields.WEEK_BASED_YEARS.getDuration());
    CACHED.add(Duration.ZERO.getUnits());
    CACHED.add(Period.ZERO.getUnits());
    CACHED.add(new Throwable().getSuppressed());
    for (int i = 0; i < CACHED.size(); i++) {
      NUMBERS.put(CACHED.get(i), i);
    }
    BY_NAME.put(OF_CACHED.name(), OF_CACHED);

    add(
        LocalDateTime.class,
        time -> Parts.of(time.toLocalDate(), time.toLocalTime()),
        p -> LocalDateTime.of(p.get(0), p.get(1)));
    add(
        OffsetTime.class,
        time -> Parts.of(time.toLocalTime(), time.getOffset()),
        p -> OffsetTime.of(p.get(0), p.get(1)));
    add(
        OffsetDateTime.class,
        time -> Parts.of(time.toLocalDateTime(), time.getOffset()),
        p -> OffsetDateTime.of(p.get(0), p.get(1)));
    // Its text, too, depends on whether its offset and its zone are one object.
    add(
        ZonedDateTime.class,
        time -> Parts.of(time.toLocalDateTime(), time.getOffset(), time.getZone()),
        p -> ZonedDateTime.ofStrict(p.get(0), p.get(1), p.get(2)));
    add(
        new OneMapping(null, null).firstEntry().getClass(),
        entry -> Parts.of(entry.getKey(), entry.getValue()),
        p -> new OneMapping(p.get(0), p.get(1)).firstEntry());
    add(
        Locale.class,
        IdentityShapes::localeParts,
        p -> {
          var cached = Locale.forLanguageTag(p.get(0));
          return p.<Boolean>get(1) ? cached : (Locale) cached.clone();
        });
    // A program's own views are derived. These are the JDK's, of collections that it keeps hidden.
    add(
        Collections.unmodifiableSet(Set.of()).getClass(),
        set -> Parts.of(copyOf(set)),
        p -> Collections.unmodifiableSet(p.get(0)));
    add(
        Collections.unmodifiableMap(Map.of()).getClass(),
        map -> Parts.of(copyOf(map)),
        p -> Collections.unmodifiableMap(p.get(0)));
    add(
        Collections.unmodifiableList(List.of()).getClass(),
        list -> Parts.of(new ArrayList<>((List<?>) list)),
        p -> Collections.unmodifiableList(p.get(0)));
  }

  private IdentityShapes() {}

  static @Nullable Shape of(Object value) {
    return NUMBERS.containsKey(value) ? OF_CACHED : BY_TYPE.get(value.getClass());
  }

  /** Returns the shape of a string or a box whose value alone would restore another object. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable Shape ofScalar(Object value) {
    if (value instanceof String text) {
      return JdkCaches.interned(text) == text ? OF_INTERNED : null;
    }
    return isNewBox(value) ? OF_NEW_BOX : null;
  }

  /** Whether it was made with {@code new}, where boxing gives a cached object. */
  static boolean isNewBox(Object value) {
    return Leaves.isCached(value) && cachedBox(value) != value;
  }

  @SuppressWarnings("UnnecessaryBoxing")
  private static Object cachedBox(Object box) {
    return switch (box) {
      case Boolean truth -> Boolean.valueOf(truth.booleanValue());
      case Byte number -> Byte.valueOf(number.byteValue());
      case Short number -> Short.valueOf(number.shortValue());
      case Integer number -> Integer.valueOf(number.intValue());
      case Long number -> Long.valueOf(number.longValue());
      default -> Character.valueOf(((Character) box).charValue());
    };
  }

  @SuppressWarnings({"removal", "deprecation", "BoxedPrimitiveConstructor"})
  private static Object newBox(Object box) {
    return switch (box) {
      case Boolean truth -> new Boolean(truth);
      case Byte number -> new Byte(number);
      case Short number -> new Short(number);
      case Integer number -> new Integer(number);
      case Long number -> new Long(number);
      default -> new Character((Character) box);
    };
  }

  static @Nullable Shape named(String name) {
    return BY_NAME.get(name);
  }

  @SuppressWarnings("ReferenceEquality")
  private static Parts localeParts(Locale locale) {
    String tag = ValueShapes.localeParts(locale).get(0);
    return Parts.of(tag, Locale.forLanguageTag(tag) == locale);
  }

  private static Set<?> copyOf(Set<?> set) {
    var copy = new LinkedHashSet<>(set);
    if (copy.size() != set.size()) {
      throw CollectionShapes.changedKey();
    }
    return copy;
  }

  private static Map<?, ?> copyOf(Map<?, ?> map) {
    var _ = copyOf(map.keySet());
    return new LinkedHashMap<>(map);
  }

  @SuppressWarnings("unchecked")
  private static <T> void add(
      Class<? extends T> type, Function<T, Parts> head, Function<Parts, T> create) {
    Shape shape =
        Shape.built((Class<T>) type, Kind.HOLDER, head, create)
            .named("PartsOf" + type.getSimpleName());
    BY_TYPE.put(type, shape);
    BY_NAME.put(shape.name(), shape);
  }

  /** Gives the JDK's entry of a sequenced map, without hashing a key that may be half restored. */
  private static final class OneMapping extends AbstractMap<Object, Object>
      implements SequencedMap<Object, Object> {
    private final Set<Entry<Object, Object>> entries;

    OneMapping(@Nullable Object key, @Nullable Object value) {
      entries = Set.of(new SimpleImmutableEntry<>(key, value));
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
      return entries;
    }

    @Override
    public SequencedMap<Object, Object> reversed() {
      return this;
    }
  }
}
