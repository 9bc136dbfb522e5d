package dev.fermata.core.home;

import dev.fermata.core.port.Loop;

/** Continues a leader's long work in a later turn of its loop, for as long as it leads. */
final class Slices {
  private final Loop loop;
  private boolean closed;

  Slices(Loop loop) {
    this.loop = loop;
  }

  void next(Runnable slice) {
    loop.after(
        1,
        () -> {
          if (!closed) {
            slice.run();
          }
        });
  }

  void close() {
    closed = true;
  }
}
