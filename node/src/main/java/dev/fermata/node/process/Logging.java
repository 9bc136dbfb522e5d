package dev.fermata.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.FileAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.fermata.core.tuple.Namespace;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which starts faster than XML does. {@code
 * -Dlogback.configurationFile} overrides all of it.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String LINE = "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5p %logger{0}: %m%n";

  /** Logback calls this in any process that has this module on its class path. */
  @Override
  public ExecutionStatus configure(LoggerContext context) {
    if (isOverridden()) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    writeTo(appender(null), text(), context);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // MicroRaft warns of every election. The replication module logs what an operator needs.
    context.getLogger("io.microraft").setLevel(Level.ERROR);
    // This class warns on a machine that has only a loopback interface.
    context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  static void configure(@Nullable Path file, boolean json, boolean verbose) {
    if (isOverridden() || !(LoggerFactory.getILoggerFactory() instanceof LoggerContext context)) {
      return;
    }
    context.getLogger("dev.fermata").setLevel(verbose ? Level.DEBUG : Level.INFO);
    writeTo(appender(file), json ? json() : text(), context);
  }

  private static OutputStreamAppender<ILoggingEvent> appender(@Nullable Path file) {
    if (file == null) {
      var console = new ConsoleAppender<ILoggingEvent>();
      console.setTarget("System.err");
      return console;
    }
    var appender = new FileAppender<ILoggingEvent>();
    appender.setFile(file.toString());
    return appender;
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

  private static void writeTo(
      OutputStreamAppender<ILoggingEvent> appender,
      Encoder<ILoggingEvent> encoder,
      LoggerContext context) {
    encoder.setContext(context);
    encoder.start();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.start();
    var root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
