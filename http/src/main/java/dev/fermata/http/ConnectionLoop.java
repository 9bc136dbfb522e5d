package dev.fermata.http;

import io.netty.channel.EventLoop;

/** A connection's event loop, which batches writes until the end of each turn. */
public interface ConnectionLoop {
  EventLoop thread();

  /** Runs a task at the end of the turn, after all other tasks have queued their output. */
  void last(Runnable write);

  /** Runs a task now, from a handler whose library would otherwise swallow its failure. */
  void run(Runnable task);

  /** Adapts a plain Netty loop. Its turn ends when the tasks that are queued have run. */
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
