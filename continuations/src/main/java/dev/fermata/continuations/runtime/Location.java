package dev.fermata.continuations.runtime;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/** A place in a program's source. The line is 0 when the class file doesn't tell. */
public record Location(String file, int line) {
  /** The name of every program's class loader, which marks its frames in a stack trace. */
  public static final String LOADER_NAME = "program";

  public static final Location UNKNOWN = new Location("the program", 0);

  /** The innermost line of a program on this thread's stack. Slow: meant for error messages. */
  public static Location here() {
    return StackWalker.getInstance()
        .walk(stack -> innermost(stack.map(StackWalker.StackFrame::toStackTraceElement)));
  }

  /** The innermost line of a program that was running when {@code thrown} was created. */
  public static Location of(Throwable thrown) {
    return overridesStackTrace(thrown) ? UNKNOWN : of(thrown.getStackTrace());
  }

  private static boolean overridesStackTrace(Throwable thrown) {
    try {
      return Thrown.hasProgramsClass(thrown)
          && thrown.getClass().getMethod("getStackTrace").getDeclaringClass() != Throwable.class;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The innermost line of a program in this stack trace. */
  public static Location of(StackTraceElement[] stack) {
    return innermost(Arrays.stream(stack));
  }

  private static Location innermost(Stream<StackTraceElement> stack) {
    return stack
        .filter(frame -> LOADER_NAME.equals(frame.getClassLoaderName()))
        .filter(frame -> frame.getLineNumber() > 0)
        .findFirst()
        .map(
            frame ->
                new Location(
                    Objects.requireNonNullElse(frame.getFileName(), frame.getClassName()),
                    frame.getLineNumber()))
        .orElse(UNKNOWN);
  }

  @Override
  public String toString() {
    return line > 0 ? file + ":" + line : file;
  }
}
