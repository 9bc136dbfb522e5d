package dev.fermata.continuations.library;

import java.lang.constant.DynamicConstantDesc;
import java.lang.reflect.Modifier;
import java.math.MathContext;
import java.text.AttributedCharacterIterator;
import java.text.CompactNumberFormat;
import java.text.DecimalFormatSymbols;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collector;
import java.util.stream.Gatherer;
import org.jspecify.annotations.Nullable;

/**
 * Hash codes that are the same in every JVM. Where the JDK would use an object's identity, a
 * program gets the hash of its class's name (or its enum constant's), which the contract of {@code
 * hashCode} allows. The JDK's maps still use identity hashes, but their insertion order hides that.
 */
public final class Hashes {
  private static final ClassValue<Boolean> BY_IDENTITY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("hashCode").getDeclaringClass() == Object.class;
          } catch (NoSuchMethodException e) {
            throw new LinkageError("every class has hashCode", e);
          }
        }
      };

  private Hashes() {}

  /** For {@code value.hashCode()}. */
  public static int of(Object value) {
    return hashCode(Objects.requireNonNull(value));
  }

  /** For a {@code super.hashCode()} that reaches {@code Object}. */
  public static int ofIdentity(Object value) {
    Class<?> type = value.getClass();
    return type.isHidden() || Derived.isDerived(type) ? 0 : type.getName().hashCode();
  }

  @StandsIn(Objects.class)
  public static int hashCode(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> text.hashCode();
      case Enum<?> constant -> constant.name().hashCode();
      case SelfHashing collection -> collection.hashCode$own();
      case Object _ when BY_IDENTITY.get(value.getClass()) -> ofIdentity(value);
      case Object _ when Ordered.overrides(value, Ordered.OWN_HASH) -> value.hashCode();
      default -> ofContents(value);
    };
  }

  /** For a value whose {@code hashCode} is the JDK's, which would use its elements' identities. */
  public static int ofContents(Object value) {
    return switch (value) {
      case List<?> list -> hash(list.toArray());
      case Set<?> set -> set.stream().mapToInt(Hashes::hashCode).sum();
      case Map<?, ?> map -> hashCode(map.entrySet());
      case Map.Entry<?, ?> entry -> hashCode(entry.getKey()) ^ hashCode(entry.getValue());
      case Optional<?> optional -> hashCode(optional.orElse(null));
      case Object _ when Derived.isDerived(value.getClass()) -> 0;
      case Object _ when Ordered.isProgramMade(value) -> ofIdentity(value);
      case MathContext context -> context.getPrecision() + 59 * hashCode(context.getRoundingMode());

      case Record record when Modifier.isPublic(record.getClass().getModifiers()) ->
          ofComponents(record);
      default -> hashesAnIdentity(value) ? ofIdentity(value) : value.hashCode();
    };
  }

  /** Whether it is of a JDK class whose own {@code hashCode} rests on an identity. */
  private static boolean hashesAnIdentity(Object value) {
    return value instanceof Queue
        || value instanceof Collector
        || value instanceof Gatherer
        || value instanceof Character.Subset
        || value instanceof AttributedCharacterIterator.Attribute
        || value instanceof DecimalFormatSymbols
        || value instanceof CompactNumberFormat
        || value instanceof DynamicConstantDesc;
  }

  private static int ofComponents(Record record) {
    int hash = 0;
    for (var component : record.getClass().getRecordComponents()) {
      Object part = Derived.call(component.getAccessor(), record, null);
      if (countsInHash(component.getName(), part)) {
        hash = 31 * hash + hashCode(part);
      }
    }
    return hash;
  }

  /**
   * Replays depend on a channel's hash, so the components that it has gained must not change it.
   */
  private static boolean countsInHash(String component, @Nullable Object value) {
    return !component.equals("isStock")
        && !(component.equals("namespace") && Optional.empty().equals(value));
  }

  @StandsIn(Arrays.class)
  public static int hashCode(@Nullable Object @Nullable [] values) {
    return hash(values);
  }

  @StandsIn(Objects.class)
  public static int hash(@Nullable Object @Nullable [] values) {
    if (values == null) {
      return 0;
    }
    int hash = 1;
    for (Object value : values) {
      hash = 31 * hash + hashCode(value);
    }
    return hash;
  }
}
