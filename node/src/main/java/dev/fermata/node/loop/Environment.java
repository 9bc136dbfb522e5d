package dev.fermata.node.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.TimeZone;

/** Makes a process behave the same whatever its machine's language, time zone and habits. */
public final class Environment {
  /** The category of the system's error messages, in Linux's C libraries. */
  private static final int LC_MESSAGES = 5;

  private static final int SIGHUP = 1;
  private static final MemorySegment SIG_IGN = MemorySegment.ofAddress(1);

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
  public static void useUntranslatedErrors() {
    if (Libc.isLinux()) {
      try (var arena = Arena.ofConfined()) {
        callC("setlocale", LC_MESSAGES, arena.allocateFrom("C"));
      }
    }
  }

  /** Keeps SIGHUP from ending the process. Tools send it to a server after rotating its log. */
  public static void ignoreHangUps() {
    if (!System.getProperty("os.name").startsWith("Windows")) {
      callC("signal", SIGHUP, SIG_IGN);
    }
  }

  private static void callC(String function, int number, MemorySegment pointer) {
    var handle = Libc.function(function, FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
    try {
      var _ = (MemorySegment) handle.invokeExact(number, pointer);
    } catch (Throwable failure) {
      throw new IllegalStateException("Cannot call the C library's " + function, failure);
    }
  }
}
