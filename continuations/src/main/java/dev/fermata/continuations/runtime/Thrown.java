package dev.fermata.continuations.runtime;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * Handles whatever a call into a program has thrown. That may be any throwable, even a checked one
 * or one that looks like the JVM's, and its {@code getMessage} and other methods may be the
 * program's code too. So the host passes on a description, and never the object.
 */
public final class Thrown {
  private static final int MAX_CAUSES = 8;

  private static final Pattern BROKEN_JDK_CLASS =
      Pattern.compile("Could not initialize class (javax?|jdk|sun|com\\.sun)\\..*");

  /** {@code Pattern.compile} catches an overflow of the stack, and calls the expression invalid. */
  private static final String OVERFLOW_IN_A_PATTERN = "Stack overflow during pattern compilation";

  private Thrown() {}

  /** Whether it is of one of the program's classes, or was made beneath the program's code. */
  public static boolean isFromProgram(Throwable thrown) {
    return hasProgramsClass(thrown)
        || Arrays.stream(thrown.getStackTrace())
            .anyMatch(frame -> Location.LOADER_NAME.equals(frame.getClassLoaderName()));
  }

  public static boolean hasProgramsClass(Throwable thrown) {
    var loader = thrown.getClass().getClassLoader();
    return loader != null && Location.LOADER_NAME.equals(loader.getName());
  }

  /** Whether it is an error of the host's own, such as a halt or a broken invariant. */
  public static boolean isHostsError(Throwable thrown) {
    return thrown instanceof Error
        && thrown.getClass().getClassLoader() == Thrown.class.getClassLoader();
  }

  /**
   * Throws what must never count as the program's failure: a request to stop, a full heap, and the
   * host's errors other than a halt.
   */
  public static void rethrowIfFatal(Throwable thrown) {
    Frames.current().oversight().stopIfRequested();
    if ((isHostsError(thrown) && !(thrown instanceof Halt))
        || (thrown instanceof OutOfMemoryError && !hasProgramsClass(thrown))) {
      throw (Error) thrown;
    }
  }

  /**
   * Must be called before a throwable may decide anything that the program does or returns. It
   * rethrows a fatal one, and reports an error of the JVM among its causes to the {@link
   * Oversight}.
   */
  public static void admit(Throwable thrown) {
    rethrowIfFatal(thrown);
    var cause = thrown;
    for (int i = 0; i < MAX_CAUSES && cause != null && !hasProgramsClass(cause); i++) {
      if (cause instanceof VirtualMachineError || cause instanceof LinkageError) {
        Frames.current().oversight().met(cause);
        return;
      }
      if (cause instanceof PatternSyntaxException refusal
          && OVERFLOW_IN_A_PATTERN.equals(refusal.getDescription())) {
        var overflow = new StackOverflowError(OVERFLOW_IN_A_PATTERN);
        overflow.setStackTrace(refusal.getStackTrace());
        Frames.current().oversight().met(overflow);
        return;
      }
      cause = cause.getCause();
    }
  }

  /**
   * Throws an error of the host if this says that a class of the JDK is broken for good, as a
   * forced stop can leave one. A program that is loaded here would be refused, or lack a class,
   * until the process is restarted.
   */
  public static void requireSoundJdk(Throwable thrown) {
    if (thrown.getClass() == NoClassDefFoundError.class
        && BROKEN_JDK_CLASS.matcher(String.valueOf(thrown.getMessage())).matches()) {
      throw new BrokenJdk(thrown);
    }
  }

  private static final class BrokenJdk extends Error {
    private static final long serialVersionUID = 1;

    BrokenJdk(Throwable cause) {
      super("A class of the JDK is broken, so this process must be restarted", cause);
    }
  }

  /** Its {@code toString}, or the name of its class if that fails. */
  public static String describe(Throwable thrown) {
    var text = textOf(thrown::toString);
    return text == null ? thrown.getClass().getName() : text;
  }

  /** Its message, or its description if it gives none. */
  public static String messageOf(Throwable thrown) {
    var text = textOf(thrown::getMessage);
    return text == null ? describe(thrown) : text;
  }

  private static @Nullable String textOf(Supplier<@Nullable String> method) {
    try {
      return Frames.metered(method);
    } catch (Throwable another) {
      admit(another);
      return null;
    }
  }
}
