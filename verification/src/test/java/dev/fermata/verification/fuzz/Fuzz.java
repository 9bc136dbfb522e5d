package dev.fermata.verification.fuzz;

import ch.qos.logback.classic.LoggerContext;
import dev.fermata.http.SessionsTarget;
import dev.fermata.node.transport.FramesTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Jazzer's way in, which it finds by the methods' names. */
public final class Fuzz {
  static final Map<String, Supplier<Target>> TARGETS =
      Map.of(
          "http",
          HttpTarget::new,
          "sessions",
          SessionsTarget::new,
          "frames",
          FramesTarget::new,
          "packets",
          PacketsTarget::new,
          "json",
          JsonTarget::new,
          "cursors",
          CursorsTarget::new,
          "tokens",
          TokensTarget::new,
          "checkpoints",
          CheckpointsTarget::new,
          "disk",
          DiskTarget::new);

  private static Target target;

  private Fuzz() {}

  /** Is given the target's name and the folder of its corpus. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    silenceLogs();
    target = TARGETS.get(arguments[0]).get();
    int number = 0;
    for (var seed : target.seeds()) {
      Files.write(Path.of(arguments[1], "seed-" + number++), seed);
    }
  }

  /** Nodes complain of what they are sent here. Returns how to undo it. */
  static Runnable silenceLogs() {
    var logs = (LoggerContext) LoggerFactory.getILoggerFactory();
    var root = logs.getLogger(Logger.ROOT_LOGGER_NAME);
    var appender = root.iteratorForAppenders().next();
    root.detachAppender(appender);
    return () -> root.addAppender(appender);
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    target.take(input);
  }
}
