package dev.fermata.verification.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * A history on disk, an event a line. A load driver writes its history here and not to its heap,
 * where the collector's pauses would be measured as the cluster's latency.
 */
public final class HistoryFile implements Consumer<Event>, AutoCloseable {
  public static final String SUFFIX = ".history";

  /** A recorder waits when this many events are unwritten: an event must never be lost. */
  private static final int MAX_UNWRITTEN = 1 << 20;

  private static final long IDLE_NANOS = 10_000_000;
  private static final int LINES_PARSED_TOGETHER = 50_000;

  private final BlockingQueue<Event> unwritten = new ArrayBlockingQueue<>(MAX_UNWRITTEN);
  private final CompletableFuture<Void> writer;
  private volatile boolean closed;

  public HistoryFile(Path file) {
    writer =
        CompletableFuture.runAsync(
            () -> writeTo(file), task -> Thread.ofPlatform().daemon().name("history").start(task));
  }

  /** Merges history files, and those in folders. */
  public static History read(List<Path> paths) throws IOException {
    var history = new History();
    for (var path : paths) {
      try (var files = Files.walk(path)) {
        for (var file : files.filter(f -> f.toString().endsWith(SUFFIX)).sorted().toList()) {
          readInto(history, file);
        }
      }
    }
    return history;
  }

  private static void readInto(History history, Path file) throws IOException {
    try (var lines = Files.lines(file)) {
      lines
          .gather(Gatherers.windowFixed(LINES_PARSED_TOGETHER))
          .map(some -> some.parallelStream().map(line -> Json.parse(line, Event.class)).toList())
          .forEach(events -> events.forEach(history::add));
    }
  }

  /** Records an event, from any thread. */
  @Override
  public void accept(Event event) {
    while (!unwritten.offer(event) && !writer.isDone()) {
      LockSupport.parkNanos(IDLE_NANOS);
    }
  }

  /** Writes what was recorded so far, and throws if any of it could not be written. */
  @Override
  public void close() {
    closed = true;
    writer.join();
  }

  private void writeTo(Path file) {
    try (var out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      var json = new ObjectMapper();
      // Polling spares the recorders, which are event loops, the cost of waking this thread.
      while (!closed) {
        drain(json, out);
        LockSupport.parkNanos(IDLE_NANOS);
      }
      drain(json, out);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the history to " + file, e);
    }
  }

  private void drain(ObjectMapper json, OutputStream out) throws IOException {
    var events = new ArrayList<Event>();
    unwritten.drainTo(events);
    for (var event : events) {
      out.write(json.writeValueAsBytes(event));
      out.write('\n');
    }
    out.flush();
  }
}
