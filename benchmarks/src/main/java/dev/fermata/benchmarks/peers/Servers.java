package dev.fermata.benchmarks.peers;

import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A peer's processes, on the servers' cores: what they and their children cost, and their end. */
final class Servers implements AutoCloseable {
  private static final Duration STARTING = Duration.ofSeconds(90);
  private static final Duration STOPPING = Duration.ofSeconds(10);
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(200);

  /** The unit of the times in /proc, whatever the kernel's own tick is. */
  private static final Duration TICK = Duration.ofMillis(10);

  private final Path folder;
  private final List<String> prefix;
  private final List<Server> started = new ArrayList<>();

  private record Server(String name, Process process, String stopSignal) {}

  Servers(Path folder, List<String> prefix) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.prefix = prefix;
  }

  static List<URI> urls(int firstPort, int count) {
    return IntStream.range(firstPort, firstPort + count)
        .mapToObj(port -> URI.create("http://127.0.0.1:" + port))
        .toList();
  }

  /** Load must never go to some other program that happens to listen there. */
  static void requireFree(int firstPort, int count) throws IOException {
    for (int port = firstPort; port < firstPort + count; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException e) {
        throw new IOException("Port " + port + " is taken. Choose others with --port.", e);
      }
    }
  }

  Path folder() {
    return folder;
  }

  void start(String name, List<String> command) throws IOException {
    start(name, List.of(), "KILL", command);
  }

  /**
   * Starts a server, which also gets its stop signal if the calling thread dies in any way.
   *
   * @param user the options with which {@code setpriv} becomes another user
   */
  void start(String name, List<String> user, String stopSignal, List<String> command)
      throws IOException {
    var words = Stream.of(prefix, List.of("setpriv", "--pdeathsig", stopSignal), user, command);
    var process =
        new ProcessBuilder(words.flatMap(List::stream).toList())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start();
    started.add(new Server(name, process, stopSignal));
  }

  /** Tries until the probe neither throws nor says no. */
  void await(String what, Callable<Boolean> probe) {
    Exception last = null;
    for (long began = System.nanoTime(); System.nanoTime() - began < STARTING.toNanos(); ) {
      requireAlive();
      try {
        if (probe.call()) {
          return;
        }
      } catch (Exception e) {
        last = e;
      }
      Await.sleep(BETWEEN_PROBES);
    }
    throw new IllegalStateException("Gave up waiting for %s (%s).".formatted(what, last), last);
  }

  void awaitListening(URI url) {
    await(
        url.toString(),
        () -> {
          new Socket(url.getHost(), url.getPort()).close();
          return true;
        });
  }

  Duration cpu() {
    requireAlive();
    return TICK.multipliedBy(family().stream().mapToLong(Servers::ticks).sum());
  }

  @Override
  public void close() {
    var family = family().stream().flatMap(pid -> ProcessHandle.of(pid).stream()).toList();
    for (var server : started) {
      // It fails if the server has ended already.
      var _ =
          Commands.whyNot(
              "sh", "-c", "kill -s " + server.stopSignal() + " " + server.process().pid());
    }
    var _ = Await.until(STOPPING, () -> started.stream().noneMatch(s -> s.process().isAlive()));
    family.forEach(ProcessHandle::destroyForcibly);
  }

  private void requireAlive() {
    for (var server : started) {
      if (!server.process().isAlive()) {
        throw new IllegalStateException(
            "%s has ended. See its log in %s.".formatted(server.name(), folder));
      }
    }
  }

  private List<Long> family() {
    return started.stream().flatMap(server -> family(server.process().pid())).toList();
  }

  /**
   * {@link ProcessHandle#descendants} scans every process of the machine, which can take seconds.
   */
  private static Stream<Long> family(long pid) {
    try {
      var children = Files.readString(Path.of("/proc/%s/task/%s/children".formatted(pid, pid)));
      var pids = Stream.of(children.strip().split(" ")).filter(child -> !child.isEmpty());
      return Stream.concat(Stream.of(pid), pids.flatMap(child -> family(Long.parseLong(child))));
    } catch (IOException _) {
      return Stream.of(pid);
    }
  }

  /** Counts children that have ended too, as PostgreSQL's do whenever a connection closes. */
  private static long ticks(long pid) {
    try {
      var stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      var afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return Arrays.stream(afterName, 11, 15).mapToLong(Long::parseLong).sum();
    } catch (IOException _) {
      return 0; // It has just ended, and will count for its parent.
    }
  }
}
