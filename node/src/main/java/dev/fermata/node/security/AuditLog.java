package dev.fermata.node.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of audit records, one JSON object a line. Its own thread writes and syncs them, so no
 * lane waits for the disk. When the queue is full, records are dropped and their number is logged
 * in the file. Thread-safe.
 */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int OLD_FILES = 7;

  /** Records that nobody waits for are batched, so that a flood costs a few syncs a second. */
  private static final long BATCH_MILLIS = 100;

  private record Entry(ObjectNode record, CompletableFuture<Boolean> synced) {}

  private final Path file;
  private final long maxFileBytes;
  private final BlockingQueue<Entry> queue;
  private final Semaphore awaited = new Semaphore(0);
  private final AtomicLong dropped = new AtomicLong();
  private boolean failing;
  private boolean rotationFailing;

  AuditLog(Path file, int maxQueued, long maxFileBytes) {
    this.file = file;
    this.maxFileBytes = maxFileBytes;
    queue = new ArrayBlockingQueue<>(maxQueued);
    try {
      FileChannel.open(file, CREATE, APPEND).close();
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot write the audit log %s: %s. Check --audit-dir.".formatted(file, e), e);
    }
  }

  /** Creates a record with the current time, for the caller to fill in. */
  public static ObjectNode newRecord(String event) {
    var record = JsonNodeFactory.instance.objectNode();
    return record.put("time", Instant.now().toString()).put("event", event);
  }

  /** Whether over half of the queue is free. The rest is for the answers of open requests. */
  public boolean isKeepingUp() {
    return queue.remainingCapacity() > queue.size();
  }

  public void add(ObjectNode record) {
    var _ = enqueue(record);
  }

  /** Writes the record at once. The future says whether it is on the disk. */
  public CompletableFuture<Boolean> sync(ObjectNode record) {
    var synced = enqueue(record);
    awaited.release();
    return synced;
  }

  private CompletableFuture<Boolean> enqueue(ObjectNode record) {
    var entry = new Entry(record, new CompletableFuture<>());
    if (queue.offer(entry)) {
      synchronized (queue) {
        queue.notifyAll();
      }
    } else {
      dropped.incrementAndGet();
      entry.synced.complete(false);
    }
    return entry.synced;
  }

  AuditLog start() {
    Thread.ofPlatform().daemon().name("audit").start(this::keepWriting);
    return this;
  }

  private void keepWriting() {
    try {
      while (true) {
        synchronized (queue) {
          while (queue.isEmpty() && dropped.get() == 0) {
            queue.wait();
          }
        }
        var _ = awaited.drainPermits();
        flush();
        var _ = awaited.tryAcquire(BATCH_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // This thread is interrupted only when the process ends.
    }
  }

  /** Writes what is queued. It opens the file each time, so another program may move it away. */
  synchronized void flush() {
    var entries = new ArrayList<Entry>();
    queue.drainTo(entries);
    var records = new ArrayList<>(entries.stream().map(Entry::record).toList());
    int count = records.size();
    long missing = dropped.getAndSet(0);
    if (missing > 0) {
      records.add(newRecord("dropped").put("records", missing));
    }
    var lines = new StringBuilder();
    records.forEach(record -> lines.append(record).append('\n'));
    try {
      endTornLine();
      rotateIfFull();
      try (var channel = FileChannel.open(file, CREATE, APPEND)) {
        if (channel.size() == 0) {
          syncFolder();
        }
        var bytes = StandardCharsets.UTF_8.encode(lines.toString());
        while (bytes.hasRemaining()) {
          channel.write(bytes);
        }
        channel.force(false);
      }
      failing = false;
    } catch (IOException e) {
      dropped.addAndGet(count + missing);
      if (!failing) {
        LOG.warn("Audit records are dropped, since {} cannot be written: {}", file, e.toString());
      }
      failing = true;
    }
    entries.forEach(entry -> entry.synced.complete(!failing));
  }

  /**
   * A full disk or a crash can leave a part of a record, which nobody was told is written. This
   * cuts it off. An append-only file has to keep it, on a line of its own.
   */
  private void endTornLine() throws IOException {
    if (!Files.isRegularFile(file)) {
      return;
    }
    try (var reader = FileChannel.open(file)) {
      var last = ByteBuffer.allocate(1);
      long end = reader.size();
      while (end > 0 && reader.read(last.clear(), end - 1) == 1 && last.get(0) != '\n') {
        end--;
      }
      if (end < reader.size()) {
        try (var writer = FileChannel.open(file, APPEND)) {
          try {
            writer.truncate(end);
          } catch (IOException _) {
            writer.write(StandardCharsets.UTF_8.encode("\n"));
          }
        }
      }
    }
  }

  private void syncFolder() throws IOException {
    try (var folder = FileChannel.open(file.toAbsolutePath().getParent())) {
      folder.force(true);
    }
  }

  /** A file that cannot be renamed, such as an append-only one, grows past its limit. */
  private void rotateIfFull() throws IOException {
    if (!Files.exists(file) || Files.size(file) < maxFileBytes) {
      return;
    }
    try {
      rotate();
      rotationFailing = false;
    } catch (IOException e) {
      if (!rotationFailing) {
        LOG.warn(
            "The audit log {} keeps growing, since it cannot be rotated: {}", file, e.toString());
      }
      rotationFailing = true;
    }
  }

  /** Stops at the first unused name, so that repeating a failed rotation deletes no more files. */
  private void rotate() throws IOException {
    int unused = 1;
    while (unused < OLD_FILES && Files.exists(ofAge(unused))) {
      unused++;
    }
    for (int age = unused; age > 0; age--) {
      Files.move(ofAge(age - 1), ofAge(age), REPLACE_EXISTING);
    }
  }

  private Path ofAge(int age) {
    return age == 0 ? file : file.resolveSibling(file.getFileName() + "." + age);
  }
}
