package dev.fermata.continuations.library;

import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import sun.misc.Unsafe;

/**
 * Makes the JDK hash an enum's constant by its name, as {@link Hashes} does. Otherwise a JDK list
 * of constants and an equal list that computes its own hash would miss each other in a hash table.
 *
 * <p>{@code Enum} caches its hash in a private field, which no supported API can set.
 */
@SuppressWarnings({"removal", "SunApi"})
public final class EnumHashes {
  /** The JDK's enums that are values, and that it does not hash for purposes of its own. */
  private static final List<Class<? extends Enum<?>>> OF_THE_JDK =
      List.of(DayOfWeek.class, Month.class, ChronoUnit.class, TimeUnit.class, RoundingMode.class);

  private static final Unsafe UNSAFE;
  private static final long HASH_OFFSET;

  static {
    try {
      var instance = Unsafe.class.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      UNSAFE = (Unsafe) instance.get(null);
      HASH_OFFSET = UNSAFE.objectFieldOffset(Enum.class.getDeclaredField("hash"));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK's enums do not cache their hashes", e);
    }
  }

  private EnumHashes() {}

  /**
   * The loader calls this in the constructors of a program's enums. A constant that has been hashed
   * keeps its hash, since some table may hold it.
   */
  public static void byName(Enum<?> constant) {
    var _ = UNSAFE.compareAndSwapInt(constant, HASH_OFFSET, 0, constant.name().hashCode());
  }

  /** Call it before any program runs. */
  public static void ofTheJdkByName() {
    OF_THE_JDK.forEach(type -> Arrays.stream(type.getEnumConstants()).forEach(EnumHashes::byName));
  }
}
