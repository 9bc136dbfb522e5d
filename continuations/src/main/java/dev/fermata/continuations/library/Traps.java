package dev.fermata.continuations.library;

import static java.util.stream.Collectors.joining;

import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Location;
import org.jspecify.annotations.Nullable;

/** Halts a program whose library is about to break a rule. */
public final class Traps {
  /** A program's class loader. */
  public interface Program {
    /** Whether its static initializers have all run. */
    boolean isLoaded();

    /** Whether this object is reachable from a static field, and so is shared by all workflows. */
    boolean isConstant(Object object);
  }

  private Traps() {}

  public static void halt(String why) {
    // A library's frames are those of the program that have no line.
    var calls =
        StackWalker.getInstance()
            .walk(
                stack ->
                    stack
                        .map(StackWalker.StackFrame::toStackTraceElement)
                        .filter(frame -> Location.LOADER_NAME.equals(frame.getClassLoaderName()))
                        .takeWhile(frame -> frame.getLineNumber() <= 0)
                        .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                        .toList());
    var chain = calls.reversed().stream().collect(joining(" -> ", "this calls ", ", where "));
    throw Halt.here(calls.isEmpty() ? why : chain + why);
  }

  public static void haltOnceLoaded(String why, Class<?> caller) {
    if (caller.getClassLoader() instanceof Program program && program.isLoaded()) {
      halt(why);
    }
  }

  public static void haltIfConstant(@Nullable Object changed, Class<?> caller) {
    if (changed != null
        && caller.getClassLoader() instanceof Program program
        && program.isConstant(changed)) {
      halt(
          "a %s is changed that a static field leads to. Make a new one in the workflow."
              .formatted(changed.getClass().getTypeName()));
    }
  }

  /** Like {@link #haltIfConstant}, but also for an iterator, a key set or another view of one. */
  public static void haltIfViewOfConstant(@Nullable Object changed, Class<?> caller) {
    for (Object at = changed; at != null; at = Views.viewedBy(at)) {
      haltIfConstant(at, caller);
    }
  }

  /** Returns the value to store in a caching field, or null if the field's holder is a constant. */
  public static @Nullable Object toCache(
      Object holder, @Nullable Object old, @Nullable Object value, Class<?> caller) {
    if (old != null) {
      haltIfConstant(holder, caller);
    }
    return caller.getClassLoader() instanceof Program program && program.isConstant(holder)
        ? null
        : value;
  }
}
