package dev.fermata.verification.driver;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.stubs.Clock;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Fault;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The nodes of a local cluster: what they cost, and faults that go into the history. */
public final class Processes {
  private final LocalCluster cluster;
  private final Consumer<Event> history;
  private final Map<String, Long> frozenSince = new HashMap<>();

  Processes(LocalCluster cluster, Consumer<Event> history) {
    this.cluster = cluster;
    this.history = history;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public List<String> ids() {
    return cluster.members().stream().map(Member::id).toList();
  }

  /** Returns the time just before the signal. */
  public long kill(String node) {
    long now = Clock.LOCAL.now();
    cluster.kill(node);
    long since = Objects.requireNonNullElse(frozenSince.remove(node), now);
    history.accept(new Fault(Fault.Kind.CRASH, "kill " + node, since, Clock.LOCAL.now()));
    return now;
  }

  /** Sends SIGTERM, and waits for the node's end. That is no fault, so no call may be repeated. */
  public void stop(String node) {
    cluster.stop(node);
  }

  /** Stops a node without closing its connections, and returns the time just before. */
  public long freeze(String node) {
    long now = Clock.LOCAL.now();
    frozenSince.put(node, now);
    cluster.pause(node);
    return now;
  }

  public void thaw(String node) {
    cluster.resume(node);
    long since = Objects.requireNonNull(frozenSince.remove(node), "Only a frozen node can thaw.");
    history.accept(new Fault(Fault.Kind.FREEZE, "freeze " + node, since, Clock.LOCAL.now()));
  }

  /**
   * Stops a node for a moment, without recording a fault. So the checker tolerates no repeated call
   * because of it.
   */
  public void pauseUnrecorded(String node, Duration time) {
    long pid = cluster.member(node).pid();
    Commands.run(
        "sh", "-c", "kill -STOP %d; sleep %s; kill -CONT %d".formatted(pid, seconds(time), pid));
  }

  /** Stops and resumes a node by turns, as a quota of CPU does, until the result is closed. */
  public Closeable throttle(String node, Duration stopped, Duration running) throws IOException {
    long pid = cluster.member(node).pid();
    var script =
        "while kill -STOP %d; do sleep %s; kill -CONT %d; sleep %s; done"
            .formatted(pid, seconds(stopped), pid, seconds(running));
    var throttle = new ProcessBuilder("sh", "-c", script).start();
    return () -> {
      throttle.destroyForcibly().onExit().join();
      cluster.resume(node);
    };
  }

  private static double seconds(Duration time) {
    return time.toMillis() / 1e3;
  }

  /** Adds this delay to each of the node's syncs, until the result is closed. */
  public SlowDisk slowDisk(String node, Duration delay) throws IOException {
    return new SlowDisk(cluster.member(node).pid(), delay);
  }

  public void restart(String node) {
    cluster.restart(node);
  }

  public void killAndRestartAll() {
    ids().forEach(this::kill);
    ids().forEach(this::restart);
  }

  /** User and system time of all living nodes, with all their threads. */
  public Duration cpu() {
    return living().map(Processes::cpuOf).reduce(Duration.ZERO, Duration::plus);
  }

  public static Duration cpuOf(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** Resident memory of all living nodes, native memory included. */
  public long residentBytes() {
    return living().mapToLong(node -> residentBytes(node.pid())).sum();
  }

  public long residentBytes(String node) {
    return residentBytes(cluster.member(node).pid());
  }

  /** What all living nodes have sent to their disks, as the kernel counts it. */
  public long writtenBytes() {
    return living().mapToLong(node -> counter(node.pid(), "io", "write_bytes:")).sum();
  }

  /** The size of all replicas' state, without their logs. */
  public long stateBytes() {
    return cluster.members().stream().mapToLong(node -> size(new File(node.data(), "state"))).sum();
  }

  public long diskBytes() {
    return cluster.members().stream().mapToLong(node -> size(new File(node.data()))).sum();
  }

  /** Has each living node collect its garbage, and adds up what they hold then. */
  public Memory memory() throws IOException {
    var sum = Memory.NONE;
    for (var node : living().toList()) {
      sum = sum.plus(Memory.of(node.pid()));
    }
    return sum;
  }

  private Stream<ProcessHandle> living() {
    return cluster.members().stream().flatMap(node -> ProcessHandle.of(node.pid()).stream());
  }

  private static long residentBytes(long pid) {
    return 1024 * counter(pid, "status", "VmRSS:");
  }

  private static long counter(long pid, String file, String name) {
    try (var lines = Files.lines(Path.of("/proc", Long.toString(pid), file))) {
      return lines
          .filter(line -> line.startsWith(name))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException("Nodes are measured through /proc, which needs Linux.", e);
    }
  }

  /** Unlike a walk, this doesn't mind files that a compaction deletes meanwhile. */
  private static long size(File file) {
    var children = file.listFiles();
    return children == null ? file.length() : Stream.of(children).mapToLong(Processes::size).sum();
  }
}
