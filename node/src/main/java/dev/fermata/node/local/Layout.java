package dev.fermata.node.local;

import static java.util.stream.Collectors.joining;

import dev.fermata.core.port.Formats;
import dev.fermata.node.process.NodeCommand;
import dev.fermata.node.security.Authority;
import dev.fermata.node.transport.Address;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns a plan into each node's addresses, files and command. */
final class Layout {
  private static final int MAX_SEEDS = 5;

  private final Plan plan;
  private final Path dir;
  private final int firstPort;

  Layout(Plan plan, Path dir) {
    this.plan = plan;
    this.dir = dir;
    this.firstPort = plan.port() == 0 ? Ports.findFree(2 * plan.nodes()) : plan.port();
  }

  static Authority authorityIn(Path dir) {
    return new Authority(dir.resolve("security"));
  }

  ClusterFile clusterFile() {
    var members = IntStream.range(0, plan.nodes()).mapToObj(this::member).toList();
    return new ClusterFile(Formats.NEWEST, null, plan.shards(), plan.replicas(), members);
  }

  /**
   * Gives an earlier release's nodes this build's JVM. They keep their prefix and their options.
   */
  static ClusterFile convert(ClusterFile old, Plan plan) {
    var members = old.nodes().stream().map(it -> convert(it, plan.nodes(old.nodes().size())));
    return new ClusterFile(
        Formats.NEWEST, old.id(), old.shards(), old.replicas(), members.toList());
  }

  private static Member convert(Member old, Plan plan) {
    var words = old.command();
    var prefix = words.stream().takeWhile(word -> !word.endsWith("/bin/java")).toList();
    var command = launcher(plan.prefix(prefix), Path.of(old.log()).resolveSibling(""), old.id());
    command.addAll(words.subList(words.indexOf("--id"), words.size()));
    return new Member(old.id(), old.http(), old.peer(), 0, old.data(), old.log(), command);
  }

  /** A node's command, up to its options. */
  private static List<String> launcher(Plan plan, Path dir, String id) {
    var command = new ArrayList<>(plan.prefix());
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:ErrorFile=" + dir.resolve(id + ".crash.log"));
    command.addAll(JvmFlags.forOneOf(plan.nodes(), cores(plan), plan.jvmFlags()));
    command.addAll(List.of("-cp", classPath(), NodeCommand.class.getName()));
    return command;
  }

  private Member member(int index) {
    var id = "n" + (index + 1);
    var http = new Address(host(index), firstPort + 2 * index);
    var data = dir.resolve(id).toString();
    var log = dir.resolve(id + ".log").toString();

    var command = launcher(plan, dir, id);
    command.addAll(List.of("--id", id, "--data", data, "--log", log));
    command.addAll(List.of("--host", http.host(), "--port", Integer.toString(http.port())));
    command.addAll(List.of("--seeds", seeds(), "--neighbours", Integer.toString(plan.nodes() - 1)));
    if (!plan.zones().isEmpty()) {
      command.addAll(List.of("--zone", plan.zones().get(index % plan.zones().size())));
    }
    if (plan.tls()) {
      command.addAll(List.of("--security", authorityIn(dir).folderOf(http.host()).toString()));
    }
    command.addAll(plan.nodeFlags());
    var url = (plan.tls() ? "https://" : "http://") + http;
    return new Member(id, url, peer(index), 0, data, log, List.copyOf(command));
  }

  private String host(int index) {
    return plan.hosts().get(index % plan.hosts().size());
  }

  private String peer(int index) {
    return new Address(host(index), firstPort + 2 * index + 1).toString();
  }

  /** Counts the cores that the nodes get, which a prefix such as {@code taskset} can restrict. */
  private static int cores(Plan plan) {
    if (plan.prefix().isEmpty()) {
      return Runtime.getRuntime().availableProcessors();
    }
    var nproc = Stream.concat(plan.prefix().stream(), Stream.of("nproc")).toList();
    try (var output = new ProcessBuilder(nproc).start().inputReader()) {
      return Integer.parseInt(output.readAllAsString().strip());
    } catch (IOException | NumberFormatException e) {
      throw new IllegalStateException("Cannot run " + String.join(" ", nproc) + ".", e);
    }
  }

  private String seeds() {
    int count = Math.min(plan.nodes(), MAX_SEEDS);
    return IntStream.range(0, count).mapToObj(this::peer).collect(joining(","));
  }

  /** Builds the class path. It names {@code lib/*}, so the command survives library upgrades. */
  private static String classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> Path.of(entry).toAbsolutePath())
        .map(entry -> entry.resolveSibling("").endsWith("lib") ? entry.resolveSibling("*") : entry)
        .map(Path::toString)
        .distinct()
        .collect(joining(File.pathSeparator));
  }
}
