package dev.fermata.continuations.runtime;

import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A call into a program that can stop at a wait and go on later, on any thread, though on only one
 * at a time. While it is suspended it is two small arrays, and a checkpoint can hold it.
 *
 * <p>A host method that waits either answers at once, like any method, or notes what it is waiting
 * for, calls {@link #suspend} and returns null or zero. It is <em>not</em> called again: the value
 * given to {@link #resume} becomes the result of the call that the program made.
 *
 * <pre>{@code
 * public Object take(Pattern pattern) {      // a host method
 *   waitingFor = pattern;
 *   return Continuation.suspend();
 * }
 *
 * Step step = continuation.run();            // Suspended
 * step = continuation.resume(tuple);         // the program's take() returns the tuple
 * }</pre>
 */
public final class Continuation {
  private static final Step SUSPENDED = new Step.Suspended();

  private final Entry entry;
  private @Nullable Object receiver;

  /** The frames' primitives, innermost frame first; null unless suspended. */
  private long @Nullable [] primitives;

  /** The frames' references, or the arguments before the first run; null if running or ended. */
  private @Nullable Object @Nullable [] references;

  private long sites;

  Continuation(Entry entry, @Nullable Object receiver, @Nullable Object[] arguments) {
    this.entry = entry;
    this.receiver = receiver;
    references = arguments;
  }

  /**
   * Called by a host method that waits, as the last thing before it returns to the program.
   *
   * @return null, for the host method to return
   */
  @SuppressWarnings({"TypeParameterUnusedInFormals", "NullAway"}) // The program never sees it.
  public static <T> T suspend() {
    Frames.current().suspend();
    return null;
  }

  /** Runs from the start until the program waits or ends. Runs may nest. */
  public Step run() {
    var arguments = references;
    if (primitives != null || arguments == null) {
      throw new IllegalStateException("this continuation has already started");
    }
    return proceed(Frames.open(), arguments);
  }

  /** Goes on, with {@code result} (boxed; null for void) as the result of the call that waited. */
  public Step resume(@Nullable Object result) {
    return resumeWith(result, null);
  }

  /** Goes on, with the call that waited throwing {@code exception}. */
  public Step resumeThrowing(Throwable exception) {
    return resumeWith(null, exception);
  }

  public boolean isSuspended() {
    return primitives != null;
  }

  /** The line at which this continuation waits. */
  public Location location() {
    return primitives == null ? Location.UNKNOWN : entry.site((int) primitives[0]);
  }

  /**
   * A hash of the stack of calls in which it last suspended. It is a sum, so the frames that two
   * stacks share drop out of their difference. A checkpoint does not hold it.
   */
  public long sites() {
    return sites;
  }

  public Entry entry() {
    return entry;
  }

  /** Returns the state that a checkpoint must hold besides the entry. */
  public @Nullable Object[] state() {
    return new @Nullable Object[] {receiver, primitives, references};
  }

  /** Restores the {@link #state} of a continuation with the same entry. */
  public void restoreState(@Nullable Object[] state) {
    receiver = state[0];
    primitives = (long[]) state[1];
    references = (Object[]) state[2];
  }

  private Step resumeWith(@Nullable Object result, @Nullable Throwable exception) {
    if (primitives == null || references == null) {
      throw new IllegalStateException("this continuation is not suspended");
    }
    Frames frames = Frames.open();
    frames.beginResuming(primitives, references, result, exception);
    return proceed(frames, entry.zeros());
  }

  private Step proceed(Frames frames, @Nullable Object[] arguments) {
    primitives = null;
    references = null;
    try {
      Object value = entry.call(frames, receiver, arguments);
      if (!frames.unwinding) {
        return new Step.Returned(value);
      }
      primitives = Arrays.copyOf(frames.primitives, frames.primitiveCount);
      references = Arrays.copyOf(frames.references, frames.referenceCount);
      sites = frames.sites;
      return SUSPENDED;
    } catch (InvocationTargetException e) {
      return ending(e.getTargetException());
    } finally {
      frames.close();
    }
  }

  /** Returns what a throwable of a program amounts to: a halt, or an unhandled exception. */
  public static Step ending(Throwable thrown) {
    Thrown.admit(thrown);
    return switch (thrown) {
      case Halt halt -> new Step.Halted(halt);
      case Throwable _ when Thrown.hasProgramsClass(thrown) -> new Step.Threw(thrown);
      case StackOverflowError _ ->
          new Step.Halted(new Halt(Location.of(thrown) + ": " + Frames.TOO_DEEP));
      case NoClassDefFoundError _
          when thrown.getCause() instanceof ExceptionInInitializerError why ->
          new Step.Halted(
              new Halt(
                  "%s: %s, since it breaks a rule as it loads. %s"
                      .formatted(Location.of(thrown), thrown.getMessage(), withoutThread(why))));
      case LinkageError _ ->
          new Step.Halted(
              new Halt(
                  "%s: %s. Compile the program again, against this version of the API."
                      .formatted(Location.of(thrown), Thrown.describe(thrown))));
      default -> new Step.Threw(thrown);
    };
  }

  /** The JVM keeps only the text of an initializer's failure. */
  private static String withoutThread(ExceptionInInitializerError failure) {
    return Thrown.messageOf(failure).replaceAll("^Exception \\S+Halt: | \\[in thread .*", "");
  }
}
