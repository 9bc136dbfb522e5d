package dev.fermata.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/** Makes a process behave the same whatever its machine's language and time zone. */
public final class Environment {
  /** The category of the system's error messages, in Linux's C libraries. */
  private static final int LC_MESSAGES = 5;

  private Environment() {}

  /** Sets the defaults by which the JDK formats and compares. Every {@code main} begins with it. */
  public static void useRootLocaleAndUtc() {
    Locale.setDefault(Locale.ROOT);
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.UTC));
  }

  /**
   * Stops the C library from translating its error messages. The JDK and RocksDB pass on only those
   * words and not the error's number, so the words tell a damaged file from a full disk. Call it
   * before other threads start.
   */
  @SuppressWarnings("restricted") // A node runs with native access, for RocksDB and Netty.
  public static void useUntranslatedErrors() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    var linker = Linker.nativeLinker();
    var setLocale =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setlocale"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    try (var arena = Arena.ofConfined()) {
      var _ = (MemorySegment) setLocale.invokeExact(LC_MESSAGES, arena.allocateFrom("C"));
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot set the language of the system's errors", failure);
    }
  }
}
