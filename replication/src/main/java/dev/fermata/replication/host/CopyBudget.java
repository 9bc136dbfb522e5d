package dev.fermata.replication.host;

import dev.fermata.core.port.Loop;

/** Keeps a loop's copies of state from crowding out its other work. */
public final class CopyBudget {
  private static final int MAX_INCOMING = 8;

  private final Loop loop;
  private final long bytesPerSecond;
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

  /** Runs a task that sends this many bytes, once those before it have had their time. */
  public void pace(int bytes, Runnable send) {
    long wait = Math.max(0, freeAt - loop.millis());
    freeAt = loop.millis() + wait + bytes * 1000L / bytesPerSecond;
    loop.after(wait, send);
  }
}
