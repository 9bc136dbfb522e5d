package dev.fermata.node.calls;

import java.util.concurrent.atomic.AtomicInteger;

/** The sockets that the outside calls of all of a node's lanes may use. It is thread-safe. */
final class SocketBudget {
  private final AtomicInteger spare;

  SocketBudget(int sockets) {
    spare = new AtomicInteger(sockets);
  }

  /**
   * A pool takes no more sockets than remain free, so a service that hangs cannot starve others.
   */
  boolean hasOneFor(ConnectionPool pool) {
    return pool.sockets() < spare.get();
  }

  void take() {
    spare.decrementAndGet();
  }

  void giveBack() {
    spare.incrementAndGet();
  }
}
