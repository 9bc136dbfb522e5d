package dev.fermata.replication.host;

import dev.fermata.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntSupplier;

/** Limits how many state copies a loop receives at once, and the rate at which it sends them. */
public final class CopyBudget {
  private static final int MAX_INCOMING = 8;

  private final Loop loop;
  private final long bytesPerSecond;
  private final Queue<IntSupplier> waiting = new ArrayDeque<>();
  private int incoming;
  private long freeAt;

  CopyBudget(Loop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    freeAt = loop.millis();
  }

  public boolean tryStartReceiving() {
    if (incoming == MAX_INCOMING) {
      return false;
    }
    incoming++;
    return true;
  }

  public void stopReceiving() {
    incoming--;
  }

  /**
   * Queues a task that sends a chunk, and runs it when the rate limit allows. The task returns how
   * many bytes it sent, so a cancelled chunk delays nobody. Each copy has at most one task queued.
   */
  public void pace(IntSupplier send) {
    waiting.add(send);
    if (waiting.size() == 1) {
      sendNextWhenFree();
    }
  }

  private void sendNextWhenFree() {
    loop.after(
        Math.max(0, freeAt - loop.millis()),
        () -> {
          freeAt = loop.millis() + waiting.element().getAsInt() * 1000L / bytesPerSecond;
          waiting.remove();
          if (!waiting.isEmpty()) {
            sendNextWhenFree();
          }
        });
  }
}
