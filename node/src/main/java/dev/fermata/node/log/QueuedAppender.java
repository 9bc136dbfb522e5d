package dev.fermata.node.log;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.encoder.Encoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Queues each line for a thread that writes it. If the queue is full or a write fails, lines are
 * dropped, and the next write that succeeds says how many. Logback's own {@code AsyncAppender} does
 * not count what it drops, and reads a line's arguments after its caller may have changed them.
 */
final class QueuedAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  /** Where the lines go. A write may block for any time. */
  interface Sink {
    void write(byte[] lines) throws IOException;
  }

  /** Lines that were dropped, and the times of the first and the last. */
  private record Gap(long lines, Instant from, Instant until, String cause) {
    Gap after(@Nullable Gap earlier) {
      return earlier == null ? this : new Gap(earlier.lines + lines, earlier.from, until, cause);
    }
  }

  /** Lines that are written at once, and those that were dropped while they filled the queue. */
  private static final class Batch {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final Instant begun = Instant.now();
    long lines;
    @Nullable Gap overflow;
  }

  private final Encoder<ILoggingEvent> encoder;
  private final Sink sink;
  private final int maxQueuedBytes;
  private final Object lock = new Object();

  // These three are guarded by the lock.
  private @Nullable Batch queued;
  private boolean writing;
  private long dropped;

  /** The lines that failed writes have lost. Only the writing thread uses it. */
  private @Nullable Gap unwritten;

  /** Errors may fill the queue to twice {@code maxQueuedBytes}, since they say why a node ends. */
  QueuedAppender(Encoder<ILoggingEvent> encoder, Sink sink, int maxQueuedBytes) {
    this.encoder = encoder;
    this.sink = sink;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  @Override
  public void start() {
    Thread.ofPlatform().daemon().name("log-writer").start(this::keepWriting);
    super.start();
  }

  @Override
  protected void append(ILoggingEvent event) {
    var line = encoder.encode(event);
    long limit = event.getLevel().equals(Level.ERROR) ? 2L * maxQueuedBytes : maxQueuedBytes;
    synchronized (lock) {
      if (queued == null) {
        queued = new Batch();
        lock.notifyAll();
      }
      if (queued.bytes.size() < limit) {
        queued.bytes.writeBytes(line);
        queued.lines++;
      } else {
        var at = event.getInstant();
        queued.overflow = new Gap(1, at, at, "the log was not read in time").after(queued.overflow);
        dropped++;
      }
    }
  }

  long droppedLines() {
    synchronized (lock) {
      return dropped;
    }
  }

  /** Waits until all lines have been written or dropped, but no longer than this. */
  void flush(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    synchronized (lock) {
      while ((queued != null || writing) && deadline - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(lock, deadline - System.nanoTime());
      }
    }
  }

  private void keepWriting() {
    try {
      while (true) {
        write(nextBatch());
      }
    } catch (InterruptedException _) {
      // This thread is interrupted only when the process ends.
    }
  }

  private Batch nextBatch() throws InterruptedException {
    synchronized (lock) {
      writing = false;
      lock.notifyAll();
      while (queued == null) {
        lock.wait();
      }
      var batch = queued;
      queued = null;
      writing = true;
      return batch;
    }
  }

  private void write(Batch batch) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(noticeOf(unwritten));
    bytes.writeBytes(batch.bytes.toByteArray());
    bytes.writeBytes(noticeOf(batch.overflow));
    try {
      sink.write(bytes.toByteArray());
      unwritten = null;
    } catch (IOException e) {
      long lines = batch.lines + (batch.overflow == null ? 0 : batch.overflow.lines);
      var cause = "the log could not be written: " + e.getMessage();
      unwritten = new Gap(lines, batch.begun, Instant.now(), cause).after(unwritten);
      synchronized (lock) {
        dropped += batch.lines;
      }
    }
  }

  private byte[] noticeOf(@Nullable Gap gap) {
    if (gap == null) {
      return new byte[0];
    }
    var logger = ((LoggerContext) getContext()).getLogger(Logging.class);
    var template = "Dropped {} log lines from {} to {}, since {}";
    Object[] arguments = {gap.lines, gap.from, gap.until, gap.cause};
    return encoder.encode(
        new LoggingEvent(getClass().getName(), logger, Level.WARN, template, null, arguments));
  }
}
