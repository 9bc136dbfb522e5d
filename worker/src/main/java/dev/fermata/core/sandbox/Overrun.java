package dev.fermata.core.sandbox;

import dev.fermata.continuations.runtime.Location;

/** A user's code was stopped at a limit. */
public final class Overrun extends RuntimeException {
  /** The location when no line of the program is known. */
  public static final String NOWHERE = Location.UNKNOWN.toString();

  private static final long serialVersionUID = 1;

  private final boolean memory;
  private final String location;
  private final String limit;

  /**
   * @param memory whether the limit was on memory, and not on CPU time
   * @param location the program's source file and line
   * @param limit the limit in words, such as "100 ms of CPU time"
   */
  public Overrun(boolean memory, String location, String limit) {
    this(memory, location, limit, "the code used more than " + limit);
  }

  /** The code met an error that may be this JVM's fault, and so must be tried in a sound one. */
  public static Overrun ofJvmError(String location, Throwable error) {
    var what = "the code met a " + error.getClass().getName() + ", which may be this JVM's fault";
    return new Overrun(false, location, "this JVM can give", what);
  }

  private Overrun(boolean memory, String location, String limit, String what) {
    super(location + ": " + what, null, false, false);
    this.memory = memory;
    this.location = location;
    this.limit = limit;
  }

  /** The innermost line of a program in this stack trace, or {@code otherwise} if it has none. */
  public static String locationIn(StackTraceElement[] stack, String otherwise) {
    var location = Location.of(stack);
    return location.equals(Location.UNKNOWN) ? otherwise : location.toString();
  }

  public boolean isMemory() {
    return memory;
  }

  public String location() {
    return location;
  }

  public String limit() {
    return limit;
  }
}
