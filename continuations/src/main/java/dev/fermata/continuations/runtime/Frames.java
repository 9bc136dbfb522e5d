package dev.fermata.continuations.runtime;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of the run on this thread: the stack that rewritten methods unwind into and resume
 * from, and the budget that they spend. A method looks it up once and keeps it in a local.
 *
 * <p>The budget is counted, never timed, so a runaway stops at the same instruction everywhere.
 */
public final class Frames {
  /** The work allowed between two waits. A unit is about one bytecode instruction. */
  public static final long FUEL = 2_000_000_000;

  /** How deep a program's methods may nest. It fits a thread's default stack with room to spare. */
  public static final int MAX_DEPTH = 1_000;

  static final String TOO_DEEP =
      "calls nest too deeply (the limit is " + MAX_DEPTH + "). End the recursion, or use a loop.";

  private static final ThreadLocal<Frames> CURRENT =
      ThreadLocal.withInitial(() -> new Frames(null));

  /** Set from a suspension until the outermost method has returned. */
  public boolean unwinding;

  /** Set from a resumption until the innermost method has its frame back. */
  public boolean resuming;

  long[] primitives = new long[32];
  @Nullable Object[] references = new Object[32];
  int primitiveCount;
  int referenceCount;

  /** A sum over the sites of the frames that were last saved. */
  long sites;

  /** The run that this one is nested in; null for the state of a thread that is in no run. */
  private final @Nullable Frames outer;

  private @Nullable Frames inner;
  private @Nullable BiConsumer<String, String> log;
  private Oversight oversight = new Oversight();
  private long fuel;
  private long spent;
  private int depth;
  private boolean atWait;
  private @Nullable Object announcedReceiver;
  private @Nullable String announcedSignature;
  private @Nullable Object result;
  private @Nullable Throwable exception;

  private Frames(@Nullable Frames outer) {
    this.outer = outer;
  }

  public static Frames current() {
    return CURRENT.get();
  }

  /**
   * Calls into a program outside a continuation, to construct one of its records for instance.
   * Without this, such a call has no budget and might never return.
   *
   * @throws Halt if the budget runs out
   */
  public static <T extends @Nullable Object> T metered(Supplier<T> call) {
    Frames frames = open();
    try {
      return call.get();
    } catch (StackOverflowError e) {
      Thrown.admit(e);
      throw new Halt(Location.of(e) + ": " + TOO_DEEP);
    } finally {
      frames.close();
    }
  }

  /** Discards this thread's state, after a run was stopped at an arbitrary instruction. */
  public static void reset() {
    CURRENT.remove();
  }

  /** Sets who watches this thread's runs from now on. Call it between runs. */
  public static void overseeBy(Oversight oversight) {
    current().oversight = oversight;
  }

  Oversight oversight() {
    return oversight;
  }

  /** Sets the sink for this thread's program logs, which gets a level and a text. Null discards. */
  public static void logTo(@Nullable BiConsumer<String, String> sink) {
    current().outermost().log = sink;
  }

  public void log(String level, String text) {
    var sink = outermost().log;
    if (sink != null) {
      sink.accept(level, text);
    }
  }

  private Frames outermost() {
    return outer == null ? this : outer.outermost();
  }

  static Frames open() {
    Frames outer = current();
    if (outer.inner == null) {
      outer.inner = new Frames(outer);
    }
    Frames frames = outer.inner;
    frames.oversight = outer.oversight;
    frames.fuel = FUEL;
    frames.spent = 0;
    frames.depth = 0;
    CURRENT.set(frames);
    return frames;
  }

  void close() {
    Arrays.fill(references, 0, referenceCount, null);
    primitiveCount = referenceCount = 0;
    unwinding = resuming = atWait = false;
    announcedReceiver = result = exception = null;
    announcedSignature = null;
    if (outer != null) {
      outer.spent += spent + FUEL - fuel;
    }
    CURRENT.set(outer);
  }

  // The budget.

  /**
   * Called when a method begins. Returns its depth, to pass to {@link #leave} or {@link #caught}.
   */
  public int enter(int cost) {
    burn(cost);
    if (++depth > MAX_DEPTH && outer != null) {
      throw Halt.here(TOO_DEEP);
    }
    return depth;
  }

  public void leave(int ownDepth) {
    depth = ownDepth - 1;
  }

  public void burn(long cost) {
    oversight.stopIfRequested();
    if ((fuel -= cost) < 0) {
      runDry();
    }
  }

  /** Returns the total fuel used by the nested runs that have ended. */
  public long spent() {
    return spent;
  }

  private void refuel() {
    spent += FUEL - fuel;
    fuel = FUEL;
  }

  private void runDry() {
    if (outer != null) {
      throw Halt.here(
          "the program computed too much without waiting. Look for an endless loop,"
              + " or move heavy work to a service.");
    }
    refuel();
  }

  /** Runs before each of the program's exception handlers, and rethrows what it must not catch. */
  public void caught(Throwable thrown, int ownDepth) throws Throwable {
    Thrown.admit(thrown);
    if (thrown instanceof Halt
        || thrown instanceof VirtualMachineError
        || thrown instanceof LinkageError) {
      throw thrown;
    }
    depth = ownDepth;
    burn(2_000); // Filling in a stack trace is slow.
  }

  // A method may wait only if all of its callers can save their frames.

  /** Records which method a rewritten method is about to call. Signatures are interned. */
  public void announce(boolean resumable, @Nullable Object receiver, String signature) {
    announcedReceiver = receiver;
    announcedSignature = resumable ? signature : null;
  }

  /** Whether this call is the announced one, which proves that no JDK frame lies in between. */
  public boolean wasAnnounced(@Nullable Object receiver, String signature) {
    boolean announced = announcedSignature == signature && announcedReceiver == receiver;
    announcedSignature = null;
    return announced;
  }

  /**
   * Precedes a call of a host method that waits. What happens here must not depend on whether the
   * host then suspends, since a replay may answer at once where the first run did not.
   */
  public void beforeWait(boolean resumable) {
    if (!resumable) {
      throw Halt.here(
          "cannot wait beneath a constructor, or beneath a stream or another JDK method that calls"
              + " back. Use a plain loop, and wait before constructing.");
    }
    atWait = true;
    refuel();
  }

  /** Follows a call of a host method that waits, and returns whether it suspended. */
  public boolean afterWait(int site) {
    atWait = false;
    refuel();
    if (unwinding) {
      push(site); // The bottom of the stack says where the continuation waits.
    }
    return unwinding;
  }

  void suspend() {
    if (!atWait) {
      throw new IllegalStateException(
          "only a host method that is declared to wait, called by a program, may suspend");
    }
    unwinding = true;
    sites = 0;
  }

  void beginResuming(
      long[] savedPrimitives,
      @Nullable Object[] savedReferences,
      @Nullable Object result,
      @Nullable Throwable exception) {
    for (long primitive : savedPrimitives) {
      push(primitive);
    }
    for (Object reference : savedReferences) {
      push(reference);
    }
    this.result = result;
    this.exception = exception;
    resuming = true;
  }

  /** Ends a resumption, in place of the call that waited: returns its result or throws. */
  public @Nullable Object land() throws Throwable {
    resuming = false;
    primitiveCount = 0;
    refuel();
    if (exception != null) {
      throw exception;
    }
    return result;
  }

  // The stack of saved frames.

  public void push(long value) {
    if (primitiveCount == primitives.length) {
      primitives = Arrays.copyOf(primitives, primitiveCount * 2);
    }
    primitives[primitiveCount++] = value;
  }

  public void push(int value) {
    push((long) value);
  }

  /** Ends a frame with the number of the site at which its method is suspended. */
  public void pushSite(int number) {
    push(number);
    long mixed = (number + 1) * 0x9e3779b97f4a7c15L;
    sites += mixed * (mixed >>> 29);
  }

  public void push(float value) {
    push(Float.floatToRawIntBits(value));
  }

  public void push(double value) {
    push(Double.doubleToRawLongBits(value));
  }

  public void push(@Nullable Object value) {
    if (referenceCount == references.length) {
      references = Arrays.copyOf(references, referenceCount * 2);
    }
    references[referenceCount++] = value;
  }

  public long popLong() {
    return primitives[--primitiveCount];
  }

  public int popInt() {
    return (int) popLong();
  }

  public float popFloat() {
    return Float.intBitsToFloat(popInt());
  }

  public double popDouble() {
    return Double.longBitsToDouble(popLong());
  }

  public @Nullable Object popReference() {
    Object value = references[--referenceCount];
    references[referenceCount] = null;
    return value;
  }
}
