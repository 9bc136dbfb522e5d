package dev.fermata.memory;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Simulates a CPU, so that a test can overload a loop. Each task takes time, and more for the steps
 * and bytes that it is charged. Like a real lane, it alternates between all tasks that have arrived
 * and one turn of the tasks that those have scheduled.
 */
final class Processor {
  private static final long TURN_MICROS = 8_000;

  /** A step of the store costs a tenth of a task, and so does a kilobyte. */
  private static final int STEPS_IN_A_TASK = 10;

  private static final int BYTES_IN_A_STEP = 1_024;

  private record Job(Runnable task, long readyAtMicros) {}

  private final Scheduler scheduler;
  private final long microsPerTask;
  private final Queue<Job> arrived = new ArrayDeque<>();
  private final Queue<Job> own = new ArrayDeque<>();
  private int arrivalsLeft;
  private long turnLeftMicros;
  private long lagMicros;
  private long chargedBytes;
  private boolean busy;
  private boolean inTask;

  Processor(Scheduler scheduler, long microsPerTask) {
    this.scheduler = scheduler;
    this.microsPerTask = microsPerTask;
  }

  void submit(Runnable task) {
    (inTask ? own : arrived).add(new Job(task, scheduler.micros()));
    if (!busy) {
      busy = true;
      scheduler.afterMicros(microsPerTask, this::work);
    }
  }

  void charge(int steps, int bytes) {
    chargedBytes += (long) steps * BYTES_IN_A_STEP + bytes;
  }

  long lagMillis() {
    return lagMicros / 1_000;
  }

  private void work() {
    long owedMicros = chargedBytes * microsPerTask / (STEPS_IN_A_TASK * BYTES_IN_A_STEP);
    if (owedMicros > 0) {
      chargedBytes = 0;
      turnLeftMicros -= owedMicros;
      scheduler.afterMicros(owedMicros, this::work);
      return;
    }
    var job = next();
    lagMicros = scheduler.micros() - job.readyAtMicros;
    inTask = true;
    job.task.run();
    inTask = false;
    busy = !arrived.isEmpty() || !own.isEmpty();
    if (busy) {
      scheduler.afterMicros(microsPerTask, this::work);
    }
  }

  private Job next() {
    if (arrivalsLeft == 0 && (turnLeftMicros <= 0 || own.isEmpty())) {
      arrivalsLeft = arrived.size();
      turnLeftMicros = TURN_MICROS;
    }
    if (arrivalsLeft > 0) {
      arrivalsLeft--;
      return arrived.remove();
    }
    turnLeftMicros -= microsPerTask;
    return own.remove();
  }
}
