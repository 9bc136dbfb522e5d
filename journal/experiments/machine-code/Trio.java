package dev.fermata.node.process;

import dev.fermata.core.port.Timings;
import dev.fermata.node.loop.Environment;
import java.util.*;
import picocli.CommandLine;

/**
 * Three real nodes in one JVM, with sockets, logs and RocksDB. With one lane each they load a JVM as
 * one node of three lanes does, and the compiler's work is done once. usage: Trio DIR PORT [node flags]
 */
public final class Trio {
  public static void main(String[] arguments) throws Exception {
    Environment.useRootLocaleAndUtc();
    var old = Trio.class.getClassLoader().getResource("dev/fermata/node/process/Logging.class") != null;
    var configure = Class.forName(old ? "dev.fermata.node.process.Logging" : "dev.fermata.node.log.Logging")
        .getDeclaredMethod("configure", java.nio.file.Path.class, boolean.class, boolean.class);
    configure.setAccessible(true);
    configure.invoke(null, java.nio.file.Path.of(arguments[0], "nodes" + Integer.getInteger("only", 0) + ".log"), false, false);
    System.setProperty("io.netty.leakDetection.level", "disabled");
    // Saturated and cold nodes would suspect each other.
    set(Timings.DEFAULT.detector(), "suspectMillis", 1400);
    set(Timings.DEFAULT.detector(), "goneMillis", 10000);
    set(Timings.DEFAULT.raft(), "leaderTimeoutMillis", 1400);
    int port = Integer.parseInt(arguments[1]);
    var seeds = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port + 1, port + 3, port + 5);
    for (int i = 0; i < 3; i++) {
      if (Integer.getInteger("only", i) != i) continue;
      var words = new ArrayList<>(List.of("--id", "n" + (i + 1), "--data", arguments[0] + "/n" + (i + 1), "--host", "127.0.0.1",
          "--port", "" + (port + 2 * i), "--seeds", seeds, "--neighbours", "2"));
      words.addAll(List.of(arguments).subList(2, arguments.length));
      new Node(CommandLine.populateCommand(new Options(), words.toArray(String[]::new)), () -> {});
    }
    System.out.println("up");
    System.in.read(); // Ends with its parent.
    Runtime.getRuntime().halt(0);
  }

  private static void set(Object timings, String name, long value) throws Exception {
    var field = timings.getClass().getField(name);
    field.setAccessible(true);
    field.set(timings, value);
  }
}
