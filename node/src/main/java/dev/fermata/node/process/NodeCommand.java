package dev.fermata.node.process;

import dev.fermata.http.Netty;
import dev.fermata.node.log.Logging;
import dev.fermata.node.loop.Environment;
import dev.fermata.node.loop.Halt;
import dev.fermata.node.storage.DiskFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * {@code fermata node}. It has a main of its own, so that a node starts without the other commands.
 */
@Command(
    name = "node",
    description = {
      "Runs one node in the foreground.",
      "On SIGTERM or Ctrl-C it transfers leadership to other nodes, finishes its calls, and stops.",
      "It ignores SIGHUP."
    },
    mixinStandardHelpOptions = true,
    exitCodeList = {
      "1:it cannot run like this, and says why",
      "2:the command line is wrong",
      Halt.EXIT_CODE + ":it stopped itself to keep a failure from spreading; start it again",
      DiskFailure.EXIT_CODE + ":its disk is full or has failed"
    },
    footer = {
      "%nExample, on each of three machines, followed once by 'fermata init':",
      "  fermata node --id n1 --data /var/lib/fermata --host 10.0.0.1 --security /etc/fermata \\",
      "      --seeds 10.0.0.1:7101,10.0.0.2:7101,10.0.0.3:7101"
    })
public final class NodeCommand implements Callable<Integer> {
  @Mixin private Options options = new Options();

  public static void main(String[] arguments) {
    Environment.useRootLocaleAndUtc();
    System.exit(new CommandLine(new NodeCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    Environment.useUntranslatedErrors();
    Environment.ignoreHangUps();
    Netty.cacheNamesBriefly();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Halt.because(failure));
    // Netty's leak detection takes stack traces on the hot path.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    String refusal;
    try {
      Logging.configure(options.log, options.logJson, options.verbose);
      var node = start();
      if (options.runsWarmup()) {
        node.warmUp();
      }
      refusal = node.awaitRefusal();
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | IllegalStateException foreseen) {
      refusal = foreseen.getMessage();
    }
    Logging.printBeforeExit("fermata node: " + refusal);
    return 1;
  }

  /** The first lanes work while the others start, so a signal then waits for a clean stop too. */
  private Node start() throws IOException {
    var stop = new CompletableFuture<Runnable>();
    var hook = new Thread(() -> stop.join().run(), "leaving");
    try {
      var node = new Node(options, () -> Runtime.getRuntime().addShutdownHook(hook));
      stop.complete(node::shutDown);
      return node;
    } finally {
      stop.complete(() -> {});
    }
  }
}
