package dev.fermata.suite;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the JVM of each job, on a network of its own where the machine allows that. */
final class Forks {
  /** Only ends a job that hangs. The tests have their own limits. */
  private static final int LIMIT_MINUTES = 70;

  private static final List<String> FOR_ALL =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-enableassertions",
          "-Djunit.jupiter.tempdir.cleanup.mode.default=ON_SUCCESS");

  /** Methods that ask to run side by side do so only where each can have eight cores. */
  private static final List<String> FOR_PROCESSES =
      List.of(
          "-Djunit.jupiter.execution.timeout.default=10m",
          "-Djunit.jupiter.execution.timeout.thread.mode.default=SEPARATE_THREAD",
          "-Djunit.jupiter.execution.parallel.enabled=true",
          "-Djunit.jupiter.execution.parallel.config.dynamic.factor=0.125");

  private final Path root;
  private final Path outputs;
  private final boolean hasNamespaces;

  Forks(Path root, Path outputs) throws InterruptedException {
    this.root = root;
    this.outputs = outputs;
    hasNamespaces = succeeds(Stream.concat(ownNetwork().stream(), Stream.of("true")).toList());
  }

  boolean hasNamespaces() {
    return hasNamespaces;
  }

  /** Where a job's output stays, with the logs of the nodes of its failed tests. */
  Path folderOf(Job job) {
    return outputs.resolve(job.classes().getFirst().name());
  }

  List<Result> run(Job job, int ownedCores) throws IOException, InterruptedException {
    var folder = Files.createDirectories(folderOf(job));
    var results = Files.createFile(folder.resolve("results.tsv"));
    // PostgreSQL runs under another user, who must reach its folder in there.
    var scratch = Files.createTempDirectory("fermata-test");
    Files.setPosixFilePermissions(scratch, PosixFilePermissions.fromString("rwxr-xr-x"));
    var builder = new ProcessBuilder(command(job, scratch, results));
    if (ownedCores > 0) {
      builder.command().addAll(0, List.of("taskset", "-c", coresAfter(ownedCores)));
    }
    if (job.classes().getFirst().isIntegration()) {
      // Tests start hundreds of nodes, most of which live for a few seconds.
      builder.environment().put("FERMATA_JIT_WARMUP", "false");
    }
    builder.directory(job.module().folder().toFile()).redirectErrorStream(true);
    await(builder.redirectOutput(folder.resolve("output.txt").toFile()).start());
    keepLogs(scratch, folder.resolve("logs"));
    return Table.read(results).stream().filter(row -> row.size() == 4).map(Result::of).toList();
  }

  private List<String> command(Job job, Path scratch, Path results) {
    var command = new ArrayList<String>();
    if (hasNamespaces && !job.needs().downloads()) {
      command.addAll(ownNetwork());
    }
    command.addAll(List.of("nice", "-n", Integer.toString(job.needs().niceness())));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(FOR_ALL);
    if (job.needs().niceness() > 0) {
      command.add("@" + root.resolve("suite/virtual-time.flags"));
    }
    if (job.classes().getFirst().isIntegration()) {
      command.addAll(FOR_PROCESSES);
      command.add("-Dfermata.home=" + root);
    }
    var classPath =
        Stream.concat(
                job.module().classPath().stream(), Stream.of(root.resolve("suite/target/classes")))
            .map(Path::toString)
            .collect(joining(File.pathSeparator));
    command.addAll(List.of("-Djava.io.tmpdir=" + scratch, "-cp", classPath));
    command.addAll(List.of(Fork.class.getName(), results.toString()));
    job.classes().forEach(test -> command.add(test.name()));
    return command;
  }

  /** The cores that this process may use, without the first so many. */
  private static String coresAfter(int owned) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("Cpus_allowed_list:"))
        .flatMap(line -> Stream.of(line.replaceFirst(".*\\s", "").split(",")))
        .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
        .flatMapToInt(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()))
        .skip(owned)
        .mapToObj(Integer::toString)
        .collect(joining(","));
  }

  private static void await(Process fork) throws IOException, InterruptedException {
    fork.getOutputStream().close();
    if (!fork.waitFor(LIMIT_MINUTES, MINUTES)) {
      // The JVM answers this signal with the stacks of its threads.
      succeeds(List.of("sh", "-c", "kill -QUIT " + fork.pid()));
      fork.waitFor(5, SECONDS);
      fork.descendants().forEach(ProcessHandle::destroyForcibly);
      fork.destroyForcibly().waitFor();
    }
  }

  /** Tests that passed have removed their folders. A node's own log files begin with a number. */
  private static void keepLogs(Path scratch, Path logs) throws InterruptedException {
    try {
      for (var file : MavenModule.filesUnder(scratch)) {
        if (file.getFileName().toString().matches("\\D.*\\.log")) {
          var copy = logs.resolve(scratch.relativize(file));
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy);
        }
      }
      remove(scratch);
    } catch (IOException | UncheckedIOException e) {
      System.out.println("Logs stay in " + scratch + ", since they could not be copied: " + e);
    }
  }

  static void remove(Path folder) throws InterruptedException {
    succeeds(List.of("rm", "-rf", folder.toString()));
  }

  private static List<String> ownNetwork() {
    var command = new ArrayList<>(List.of("unshare", "--net"));
    if (!"root".equals(System.getProperty("user.name"))) {
      command.addAll(List.of("--map-current-user", "--keep-caps"));
    }
    var withLoopback = "PATH=$PATH:/usr/sbin:/sbin ip link set lo up && exec \"$@\"";
    command.addAll(List.of("sh", "-c", withLoopback, "sh"));
    return command;
  }

  private static boolean succeeds(List<String> command) throws InterruptedException {
    try {
      var builder = new ProcessBuilder(command).redirectErrorStream(true);
      return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
    } catch (IOException _) {
      return false; // No such program.
    }
  }
}
