package dev.fermata.verification.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes each of one node's syncs take longer, by having strace hold up its storage threads.
 * Throttling the device would not do: all nodes share it, and its file system's journal.
 */
public final class SlowDisk implements AutoCloseable {
  private static final String STORAGE_THREADS = "(log-sync|state-|rocksdb:).*";

  private final Process tracer;
  private final Path trace;

  SlowDisk(long pid, Duration delay) throws IOException {
    trace = Files.createTempFile("fermata-syncs", ".txt");
    var command = new ArrayList<>(List.of("strace", "-q", "-o", trace.toString()));
    command.add("--trace=fsync,fdatasync");
    command.add("--inject=fsync,fdatasync:delay_enter=" + Await.micros(delay));
    try (var threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (var thread : threads.toList()) {
        if (isForStorage(thread)) {
          command.add("--attach=" + thread.getFileName());
        }
      }
    }
    try {
      tracer = new ProcessBuilder(command).inheritIO().start();
    } catch (IOException e) {
      throw new IOException("A slow disk needs strace. Install it, or choose another variant.", e);
    }
  }

  /** How many syncs have been held up so far. */
  public long delayedSyncs() throws IOException {
    return Files.readAllLines(trace).stream().filter(line -> line.contains("DELAYED")).count();
  }

  @Override
  public void close() throws IOException {
    tracer.destroy();
    tracer.onExit().join();
    Files.delete(trace);
  }

  private static boolean isForStorage(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).strip().matches(STORAGE_THREADS);
    } catch (IOException _) {
      return false; // It has ended, which those for storage never do.
    }
  }
}
