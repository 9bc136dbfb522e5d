package dev.fermata.continuations.runtime;

import org.jspecify.annotations.Nullable;

/** What the runs of one thread and the host that watches them tell each other. */
public final class Oversight {
  /** Unwinds a run that was asked to stop. Like any error of the host, no program can catch it. */
  private static final class Stopped extends Error {
    private static final long serialVersionUID = 1;

    Stopped() {
      super("the run was asked to stop", null, false, false);
    }
  }

  private volatile boolean stopRequested;
  private @Nullable Throwable jvmError;

  /**
   * Makes the program throw an error at its next call of a method, turn of a loop or handler, and
   * again at each one after that. Any thread may call this.
   */
  public void requestStop() {
    stopRequested = true;
  }

  /**
   * The first error of the JVM that the program's outcome may rest on, such as a stack overflow or
   * a class that failed to initialize. Another JVM might not have thrown it.
   */
  public @Nullable Throwable jvmError() {
    return jvmError;
  }

  void stopIfRequested() {
    if (stopRequested) {
      throw new Stopped();
    }
  }

  void met(Throwable error) {
    if (jvmError == null) {
      jvmError = error;
    }
  }
}
