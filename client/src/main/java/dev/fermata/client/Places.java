package dev.fermata.client;

import java.util.function.BooleanSupplier;

/**
 * Counts the calls that a {@link Worker} runs. Confirms and releases have a few spare places, since
 * the calls in all the others may be waiting for the locks that they free.
 */
final class Places {
  private static final int MAX_SPARE = 4;

  private final int usual;
  private final int spare;
  private int usualTaken;
  private int spareTaken;
  private boolean stopping;
  private boolean drained;

  Places(int concurrency) {
    usual = concurrency;
    spare = Math.min(concurrency, MAX_SPARE);
  }

  /** Waits for a free place, and returns how many there are. Returns 0 once the worker stops. */
  synchronized int awaitUsual() {
    await(() -> stopping || usualTaken < usual);
    return stopping ? 0 : usual - usualTaken;
  }

  /** The same for the spare places, which are used only while no other call can be claimed. */
  synchronized int awaitSpare() {
    await(() -> drained || (spareTaken < spare && usualTaken >= (stopping ? 1 : usual)));
    return drained ? 0 : spare - spareTaken;
  }

  synchronized void change(boolean isSpare, int by) {
    if (isSpare) {
      spareTaken += by;
    } else {
      usualTaken += by;
    }
    notifyAll();
  }

  synchronized void stop() {
    stopping = true;
    notifyAll();
  }

  /** Waits until the usual places are empty. No spare one is given out after that. */
  synchronized void drainUsual() {
    await(() -> usualTaken == 0);
    drained = true;
    notifyAll();
  }

  synchronized void drainSpare() {
    await(() -> spareTaken == 0);
  }

  private synchronized void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      try {
        wait();
      } catch (InterruptedException e) {
        Worker.LOG.log(System.Logger.Level.DEBUG, "Only close() stops a worker.", e);
      }
    }
  }
}
