package dev.fermata.node.storage;

import dev.fermata.node.log.Logging;
import dev.fermata.node.loop.Halt;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Ends the process when its disk fails. After a failed fsync, no later fsync can be trusted. */
public final class DiskFailure {
  public static final int EXIT_CODE = 74;

  private DiskFailure() {}

  /** Never returns. Callers throw the result, so that the compiler sees the end of the path. */
  static Error halt(Path where, Throwable cause) {
    if (cause instanceof VirtualMachineError) {
      Halt.because(cause); // A storage thread that runs out of memory says nothing about the disk.
    }
    String message =
        "The disk failed at %s: %s. This node stops, and has acknowledged nothing that is not on disk. Free some space or replace the disk, then start it again: it will catch up from the other replicas."
            .formatted(where, cause.getMessage() == null ? cause : cause.getMessage());
    try {
      LoggerFactory.getLogger(Storage.class).error(message, cause);
      Logging.printBeforeExit(message);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
    return new AssertionError(cause);
  }
}
