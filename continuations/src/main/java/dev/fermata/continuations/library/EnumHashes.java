package dev.fermata.continuations.library;

import java.lang.reflect.Field;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Makes the JDK hash an enum's constant by its name, as {@link Hashes} does. Otherwise a JDK list
 * of constants and an equal list that computes its own hash would miss each other in a hash table.
 *
 * <p>{@code Enum} caches its hash in a private field, which no supported API can set.
 */
public final class EnumHashes {
  /** The JDK's enums that are values, and that it does not hash for purposes of its own. */
  private static final List<Class<? extends Enum<?>>> OF_THE_JDK =
      List.of(DayOfWeek.class, Month.class, ChronoUnit.class, TimeUnit.class, RoundingMode.class);

  private EnumHashes() {}

  /**
   * The loader calls this in the constructors of a program's enums. A constant that has been hashed
   * keeps its hash, since some table may hold it.
   */
  public static void byName(Enum<?> constant) {
    try {
      // javac warns of any direct use of this class, and no annotation silences that.
      var type = Class.forName("sun.misc.Unsafe");
      var instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      var unsafe = instance.get(null);
      var offset =
          type.getMethod("objectFieldOffset", Field.class)
              .invoke(unsafe, Enum.class.getDeclaredField("hash"));
      var _ =
          type.getMethod("compareAndSwapInt", Object.class, long.class, int.class, int.class)
              .invoke(unsafe, constant, offset, 0, constant.name().hashCode());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK's enums do not cache their hashes", e);
    }
  }

  /** Call it before any program runs. */
  public static void ofTheJdkByName() {
    OF_THE_JDK.forEach(type -> Arrays.stream(type.getEnumConstants()).forEach(EnumHashes::byName));
  }
}
