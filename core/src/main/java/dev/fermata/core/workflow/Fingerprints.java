package dev.fermata.core.workflow;

import dev.fermata.api.Flow;
import dev.fermata.continuations.library.Messages;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Location;
import dev.fermata.continuations.runtime.Thrown;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URI;
import java.nio.charset.Charset;
import java.time.temporal.WeekFields;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Currency;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a fork is given, so that the fork can be recognized after a rewind. The hash is the
 * same in every JVM. It reads fields, in place of calling the program's {@code hashCode}, and
 * leaves out flows and handles. {@link #of} looks only at the first values, and {@link #ofAll} at
 * all.
 */
final class Fingerprints {
  private static final int MAX_VALUES = 256;
  private static final int MAX_DEPTH = 6;
  private static final int MAX_ELEMENTS = 32;
  private static final int MAX_PARTS = 12;
  private static final int MAX_CHARS = 1_024;

  /**
   * @param parts a hash of each of the first values in it, with records taken apart
   */
  record Fingerprint(long whole, int[] parts) {}

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(Field::trySetAccessible)
              .sorted(Comparator.comparing(Field::getName))
              .toList();
        }
      };

  /** The field of a record's first component. */
  private static final ClassValue<Optional<Field>> FIRST_FIELD =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          var components = type.getRecordComponents();
          return FIELDS.get(type).stream()
              .filter(field -> field.getName().equals(components[0].getName()))
              .findFirst();
        }
      };

  private final @Nullable ClassLoader program;
  private Map<String, Long> longTexts = Map.of();
  private int values;
  private long hash;
  private final IntStream.Builder parts = IntStream.builder();
  private int partCount;

  private Fingerprints(@Nullable ClassLoader program) {
    this.program = program;
  }

  /**
   * @param task the fork's code, which is one of the program's objects
   */
  static Fingerprint of(@Nullable Object value, Object task) {
    var fingerprint = new Fingerprints(task.getClass().getClassLoader());
    try {
      if (value instanceof Collection<?> members && !fingerprint.isReadByFields(value.getClass())) {
        fingerprint.addMembers(members);
      } else {
        fingerprint.addParts(value, 0);
      }
    } catch (ConcurrentModificationException _) {
      // A view of a list is out of date. That is no failure unless the program reads it.
    }
    return new Fingerprint(fingerprint.hash, fingerprint.parts.build().toArray());
  }

  /**
   * Hashes all that a value holds. That takes about as long as the fork's copy of it.
   *
   * @param longTexts remembers the hashes of long strings, which many forks may share at no cost
   */
  static long ofAll(@Nullable Object value, Object task, Map<String, Long> longTexts) {
    var all = new Fingerprints(task.getClass().getClassLoader());
    all.longTexts = longTexts;
    try {
      all.addAll(value);
    } catch (ConcurrentModificationException _) {
      // As above.
    }
    return all.hash;
  }

  /**
   * Hashes a simple value, a record's first component or an entry's key, which is usually an id.
   * Returns 0 for anything else, such as a collection.
   */
  static long ofFirstValue(@Nullable Object item) {
    var value = item;
    for (int depth = 0; depth < MAX_DEPTH; depth++) {
      if (value instanceof Record) {
        var field = FIRST_FIELD.get(value.getClass());
        value = field.isEmpty() ? null : read(field.get(), value);
      } else if (value instanceof Map.Entry<?, ?> entry && !isOfAProgram(value)) {
        value = entry.getKey();
      }
    }
    if (value == null
        || value instanceof Collection
        || value instanceof Map
        || value instanceof Optional
        || value.getClass().isArray()
        || (isOfAProgram(value) && !(value instanceof Enum))) {
      return 0;
    }
    var first = new Fingerprints(Fingerprints.class.getClassLoader());
    if (!first.isReadByFields(value.getClass())) {
      first.add(value, 0);
    }
    return first.hash;
  }

  /** Likewise hashes each value that a fork's code captures. */
  static List<Long> ofFirstValuesIn(Object task) {
    var hashes = new ArrayList<Long>();
    forEachField(task, task.getClass(), value -> hashes.add(ofFirstValue(value)));
    return hashes;
  }

  private static boolean isOfAProgram(Object value) {
    var loader = value.getClass().getClassLoader();
    return loader != null && Location.LOADER_NAME.equals(loader.getName());
  }

  /** Walks without recursion, since a program may nest its objects to any depth. */
  private void addAll(@Nullable Object root) {
    record Open(Object holder, Iterator<?> outer, long before) {}
    var known = new IdentityHashMap<Object, Long>(4);
    var open = new ArrayDeque<Open>();
    var frames = Frames.current();
    for (Iterator<?> next = Collections.singleton(root).iterator(); ; ) {
      if (next.hasNext()) {
        frames.burn(1);
        Object value = next.next();
        var contents = value == null ? null : contentsOf(value);
        var done = contents == null ? null : known.putIfAbsent(value, 0L);
        if (value == null) {
          mix(0);
        } else if (contents == null) {
          addLeaf(value);
        } else if (done != null) {
          mix(done);
        } else {
          open.push(new Open(value, next, hash));
          next = contents;
          hash = value instanceof Record ? value.getClass().getName().hashCode() : 0;
        }
      } else if (open.isEmpty()) {
        return;
      } else {
        var closed = open.pop();
        known.put(closed.holder(), hash);
        hash = Keys.mix(closed.before(), hash);
        next = closed.outer();
      }
    }
  }

  /** Returns null for a value that holds no others. */
  private @Nullable Iterator<?> contentsOf(Object value) {
    return switch (value) {
      case String _, Integer _, Long _ -> null;
      case Object _ when isReadByFields(value.getClass()) -> {
        var fields = new ArrayList<@Nullable Object>();
        Class<?> type = value.getClass();
        for (; type != null && isReadByFields(type); type = type.getSuperclass()) {
          forEachField(value, type, fields::add);
        }
        if (value instanceof AbstractMap.SimpleEntry
            || value instanceof AbstractMap.SimpleImmutableEntry) {
          halves((Map.Entry<?, ?>) value).forEach(fields::add);
        } else if (value instanceof Throwable thrown) {
          partsOf(thrown).forEach(fields::add);
        }
        yield fields.iterator();
      }
      case Throwable thrown -> partsOf(thrown).iterator();
      case IntSummaryStatistics it ->
          List.of(it.getCount(), it.getSum(), it.getMin(), it.getMax()).iterator();
      case LongSummaryStatistics it ->
          List.of(it.getCount(), it.getSum(), it.getMin(), it.getMax()).iterator();
      case Map<?, ?> map -> map.entrySet().stream().flatMap(Fingerprints::halves).iterator();
      case Map.Entry<?, ?> entry -> halves(entry).iterator();
      case Collection<?> collection -> collection.iterator();
      case Optional<?> optional -> optional.stream().iterator();
      case AtomicReference<?> box -> Collections.singleton(box.get()).iterator();
      case Object _ when value.getClass().isArray() ->
          IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).iterator();
      default -> null;
    };
  }

  private static Stream<?> halves(Map.Entry<?, ?> entry) {
    return Stream.of(entry.getKey(), entry.getValue());
  }

  private static Stream<?> partsOf(Throwable thrown) {
    return Stream.of(
        thrown.getClass().getName(), Messages.portable(thrown, Thrown.messageOf(thrown)));
  }

  private void addLeaf(Object value) {
    switch (value) {
      case String text when text.length() > MAX_CHARS ->
          mix(longTexts.computeIfAbsent(text, Fingerprints::hashOf));
      case String text -> mix(hashOf(text));
      case StringBuilder _,
          StringBuffer _,
          StringJoiner _,
          BitSet _,
          WeekFields _,
          URI _,
          Pattern _ ->
          addLeaf(value.toString());
      case AtomicInteger _, AtomicLong _, AtomicBoolean _ -> addLeaf(value.toString());
      default -> {
        values = 0;
        add(value, 0);
      }
    }
  }

  private static long hashOf(String text) {
    long sum = text.length();
    for (int i = 0; i < text.length(); i++) {
      sum = Long.rotateLeft((sum + text.charAt(i)) * 0x9e3779b97f4a7c15L, 29);
    }
    return sum;
  }

  /** A group is known by its members, wherever they stand in it. */
  private void addMembers(Collection<?> members) {
    var each = members.iterator();
    for (int i = 0; i < MAX_ELEMENTS && each.hasNext(); i++) {
      long before = hash;
      hash = 0;
      add(each.next(), 1);
      if (i < MAX_PARTS) {
        parts.add(Long.hashCode(hash));
      }
      mix(before);
    }
  }

  private void addParts(@Nullable Object value, int depth) {
    if (value != null && isReadByFields(value.getClass()) && depth < MAX_DEPTH) {
      if (++values <= MAX_VALUES) {
        forEachField(value, value.getClass(), field -> addParts(field, depth + 1));
      }
      return;
    }
    long before = hash;
    hash = 0;
    add(value, depth);
    // What cannot be read, such as a flow or a handle, leaves the hash alone and is no part.
    if (hash != 0 && partCount < MAX_PARTS) {
      parts.add(Long.hashCode(Keys.mix(hash, partCount++)));
    }
    mix(before);
  }

  private void add(@Nullable Object value, int depth) {
    if (depth > MAX_DEPTH || ++values > MAX_VALUES) {
      return;
    }
    switch (value) {
      case null -> mix(0);
      case Enum<?> constant -> mix(constant.name().hashCode());
      case Object _ when isReadByFields(value.getClass()) ->
          forEachField(value, value.getClass(), field -> add(field, depth + 1));
      case Long number -> mix(number);
      case Integer _, Short _, Byte _, Character _, Boolean _, Float _ -> mix(value.hashCode());
      case Double number -> mix(Double.doubleToLongBits(number));
      case String text -> addText(text);
      case UUID _, URI _, Currency _, Locale _, Charset _, Pattern _, MathContext _ ->
          addText(value.toString());
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> addText(value.toString());
      case BigInteger number -> addNumber(number);
      case BigDecimal number -> {
        mix(number.scale());
        addNumber(number.unscaledValue());
      }
      case Map<?, ?> map -> add(map.entrySet(), depth);
      case Optional<?> optional -> add(optional.orElse(null), depth + 1);
      case Map.Entry<?, ?> entry -> {
        add(entry.getKey(), depth + 1);
        add(entry.getValue(), depth + 1);
      }
      case Collection<?> collection -> {
        var elements = collection.iterator();
        for (int i = 0; i < MAX_ELEMENTS && elements.hasNext(); i++) {
          add(elements.next(), depth + 1);
        }
      }
      default -> {
        if (value.getClass().getPackageName().equals("java.time")) {
          addText(value.toString());
        } else if (value.getClass().isArray()) {
          for (int i = 0; i < Math.min(Array.getLength(value), MAX_ELEMENTS); i++) {
            add(Array.get(value, i), depth + 1);
          }
        }
      }
    }
  }

  /** A string's own hash alone is too easily the same for two texts. */
  private void addText(String text) {
    mix(text.hashCode());
    for (int i = 0; i < Math.min(text.length(), MAX_CHARS); i++) {
      mix(text.charAt(i));
    }
  }

  private void addNumber(BigInteger number) {
    mix(number.longValue());
    mix(number.hashCode());
  }

  private boolean isReadByFields(Class<?> type) {
    return !type.isArray()
        && !Enum.class.isAssignableFrom(type)
        && (type.getClassLoader() == program
            || (type.isRecord() && type.getPackageName().equals(Flow.class.getPackageName())));
  }

  private static void forEachField(Object value, Class<?> type, Consumer<@Nullable Object> action) {
    for (var field : FIELDS.get(type)) {
      action.accept(read(field, value));
    }
  }

  private static @Nullable Object read(Field field, Object value) {
    try {
      return field.get(value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private void mix(long value) {
    hash = Keys.mix(hash, value);
  }
}
