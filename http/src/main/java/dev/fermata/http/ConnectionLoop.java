package dev.fermata.http;

import io.netty.channel.EventLoop;

/** The thread that a connection lives on, which works in turns and writes at the end of each. */
public interface ConnectionLoop {
  EventLoop thread();

  /** Runs a task at the end of the turn, when all that it could carry has gathered. */
  void last(Runnable write);

  /** Runs a task now, from a handler whose library would otherwise swallow its failure. */
  void run(Runnable task);

  /** For a thread with no turns of its own: one ends when the tasks that are queued have run. */
  static ConnectionLoop on(EventLoop thread) {
    return new ConnectionLoop() {
      @Override
      public EventLoop thread() {
        return thread;
      }

      @Override
      public void last(Runnable write) {
        thread.execute(write);
      }

      @Override
      public void run(Runnable task) {
        task.run();
      }
    };
  }
}
