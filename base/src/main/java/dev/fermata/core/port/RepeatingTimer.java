package dev.fermata.core.port;

/** A periodic timer, which reschedules itself each time it fires. */
final class RepeatingTimer implements Loop.Timer {
  private final Loop loop;
  private final long millis;
  private final Runnable task;
  private Loop.Timer next;

  RepeatingTimer(Loop loop, long millis, Runnable task) {
    this.loop = loop;
    this.millis = millis;
    this.task = task;
    this.next = loop.after(millis, this::fire);
  }

  private void fire() {
    next = loop.after(millis, this::fire);
    task.run();
  }

  @Override
  public void cancel() {
    next.cancel();
  }
}
