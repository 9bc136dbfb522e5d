package dev.fermata.node.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.fermata.core.tuple.Namespace;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which starts faster than XML does. {@code
 * -Dlogback.configurationFile} overrides all of it.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String LINE = "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5p %logger{0}: %m%n";

  /** Some 25,000 lines, which covers a log collector's restart. */
  private static final int MAX_QUEUED_BYTES = 4 << 20;

  /** How long a process that ends waits for its last lines to be read. */
  private static final Duration MAX_FLUSH = Duration.ofSeconds(1);

  private static volatile @Nullable QueuedAppender queue;

  /** Logback calls this in any process that has this module on its class path. */
  @Override
  public ExecutionStatus configure(LoggerContext context) {
    if (isOverridden()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setTarget("System.err");
    console.setEncoder(started(text(), context));
    writeTo(console, context);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // MicroRaft warns of every election. The replication module logs what an operator needs.
    context.getLogger("io.microraft").setLevel(Level.ERROR);
    // This class warns on a machine that has only a loopback interface.
    context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Sets up a node's log. From then on, no thread that logs waits for the file or the pipe. */
  public static void configure(@Nullable Path file, boolean json, boolean verbose)
      throws IOException {
    if (isOverridden() || !(LoggerFactory.getILoggerFactory() instanceof LoggerContext context)) {
      return;
    }
    context.getLogger("dev.fermata").setLevel(verbose ? Level.DEBUG : Level.INFO);
    var encoder = started(json ? json() : text(), context);
    var appender = new QueuedAppender(encoder, sink(file), MAX_QUEUED_BYTES);
    writeTo(appender, context);
    queue = appender;
  }

  /** How many lines have been dropped since the start. */
  public static long droppedLines() {
    var appender = queue;
    return appender == null ? 0 : appender.droppedLines();
  }

  /** Gives the queued lines a moment to be written. Call it before the process ends. */
  public static void flush() {
    var appender = queue;
    try {
      if (appender != null) {
        appender.flush(MAX_FLUSH);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Flushes the log, and says on standard error why the process ends. It returns even if nobody
   * reads that.
   */
  public static void printBeforeExit(String message) {
    flush();
    try {
      var _ = Thread.ofPlatform().daemon().start(() -> System.err.println(message)).join(MAX_FLUSH);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static QueuedAppender.Sink sink(@Nullable Path file) throws IOException {
    if (file == null) {
      // System.err would hide a failed write, and hold its lock during a blocked one.
      return new FileOutputStream(FileDescriptor.err)::write;
    }
    try {
      return new LogFile(file);
    } catch (IOException e) {
      throw new IOException("Cannot write the log %s: %s. Check --log.".formatted(file, e), e);
    }
  }

  private static Encoder<ILoggingEvent> text() {
    var encoder =
        new PatternLayoutEncoder() {
          @Override
          public byte[] encode(ILoggingEvent event) {
            return readable(super.encode(event));
          }
        };
    encoder.setCharset(UTF_8);
    encoder.setPattern(LINE);
    return encoder;
  }

  /** Returns an encoder that writes the formatted message, and also its template and arguments. */
  private static Encoder<ILoggingEvent> json() {
    var encoder =
        new JsonEncoder() {
          @Override
          public byte[] encode(ILoggingEvent event) {
            return readable(super.encode(event));
          }
        };
    encoder.setWithFormattedMessage(true);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithContext(false);
    return encoder;
  }

  /** Writes each stored name as {@code NAMESPACE/NAME}, so that no logger has to think of it. */
  private static byte[] readable(byte[] line) {
    return Namespace.DEFAULT.readable(new String(line, UTF_8)).getBytes(UTF_8);
  }

  private static boolean isOverridden() {
    return System.getProperty("logback.configurationFile") != null;
  }

  private static Encoder<ILoggingEvent> started(
      Encoder<ILoggingEvent> encoder, LoggerContext context) {
    encoder.setContext(context);
    encoder.start();
    return encoder;
  }

  private static void writeTo(Appender<ILoggingEvent> appender, LoggerContext context) {
    appender.setContext(context);
    appender.start();
    var root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
