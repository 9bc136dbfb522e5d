package dev.fermata.replication.disk;

import dev.fermata.core.port.Store;
import dev.fermata.replication.schema.Mark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's way to its node's two ordered maps, the log and the state, and to the outside marks.
 *
 * <p>Each list of changes is applied whole or not at all, and after those given before it.
 * Callbacks run on the loop, in order. A write that fails never calls back: it stops the process.
 */
public interface Disk {
  /** Reads a map, from any thread. Keys compare as unsigned bytes. */
  interface Reader {
    byte @Nullable [] get(byte[] key);

    /** Visits the entries from {@code from} up to but without {@code to}, in order. */
    void scan(byte[] from, byte[] to, Store.Visitor visitor);
  }

  /** A map as it was at one moment. */
  interface View extends Reader {
    void close();
  }

  Reader log();

  /** Changes the log, and calls back once that would survive a power cut. */
  void syncLog(List<Change> changes, Runnable durable);

  Reader state();

  View freezeState();

  /** Changes the state, and calls back once that can be read. A crash may still undo it. */
  void writeState(List<Change> changes, Runnable readable);

  /** Calls back once all the state that was readable at this call would survive a power cut. */
  void flushState(Runnable durable);

  /** The same, but it may wait a few seconds to share a flush, and be overtaken meanwhile. */
  default void flushStateAtLeisure(Runnable durable) {
    flushState(durable);
  }

  /** A group's mark, which is kept outside the data folder and lasts until the machine reboots. */
  @Nullable Mark mark(int group);

  void mark(int group, Mark mark);
}
