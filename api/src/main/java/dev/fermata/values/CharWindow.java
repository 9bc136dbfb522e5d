package dev.fermata.values;

/**
 * A thread's array into which a part of a string is copied, to be examined there. Once a JVM has
 * seen strings of both of its encodings, a loop over {@link String#charAt} is several times slower.
 */
public final class CharWindow {
  /** Its length. */
  public static final int SIZE = 1_024;

  private static final ThreadLocal<char[]> CHARS = ThreadLocal.withInitial(() -> new char[SIZE]);

  private CharWindow() {}

  /** Its user must run nothing meanwhile that reads or writes other JSON. */
  public static char[] ofThisThread() {
    return CHARS.get();
  }
}
