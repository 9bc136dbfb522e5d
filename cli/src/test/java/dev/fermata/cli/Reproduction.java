package dev.fermata.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.verification.chaos.nemesis.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a script of {@code verification/reproductions}, on a network and cores of its own. */
final class Reproduction {
  private static final int CORES = 3;
  private static final long TIMEOUT_MINUTES = 3;
  private static final Path OUTPUTS = Path.of("target", "reproductions").toAbsolutePath();
  private static final BlockingQueue<String> FREE_CORES = new LinkedBlockingQueue<>(setsOfCores());

  private Reproduction() {}

  /** Fails with the script's verdict if its bug showed, and also if it has no verdict. */
  static void run(Path scratch, String script, String... arguments) throws Exception {
    Sandbox.whyNot().ifPresent(why -> assumeTrue(false, "This needs namespaces: " + why));
    var logs = Files.createDirectories(OUTPUTS.resolve(script.replace(".py", "")));
    try (var earlier = Files.list(logs)) {
      for (var log : earlier.toList()) {
        Files.delete(log);
      }
    }
    var output = logs.resolve("output.txt");
    var cores = FREE_CORES.take();
    try {
      var builder = new ProcessBuilder(command(cores, script, arguments));
      builder.environment().put("FERMATA_LAUNCHER", unpack(scratch).toString());
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      builder.environment().put("TMPDIR", scratch.toString());
      builder.environment().put("LOGS", logs.toString());
      builder.directory(Block.ROOT.toFile()).redirectErrorStream(true);
      await(builder.redirectOutput(output.toFile()).start());
    } finally {
      FREE_CORES.add(cores);
    }
    var verdict = Block.read(output).lines().reduce("", (_, last) -> last);
    if (verdict.startsWith("FAIL: ")) {
      throw new AssertionError(verdict);
    }
    if (!verdict.startsWith("PASS: ")) {
      // Not an AssertionError, which a known bug's mark could excuse.
      throw new IllegalStateException(script + " did not get to its question: " + verdict);
    }
  }

  private static List<String> command(String cores, String script, String... arguments) {
    var command = new ArrayList<>(List.of("setpriv", "--pdeathsig=KILL", "taskset", "-c", cores));
    command.addAll(List.of("unshare", "--net"));
    if (!"root".equals(System.getProperty("user.name"))) {
      command.add("--map-root-user");
    }
    var withLoopback = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec \"$@\"";
    command.addAll(List.of("sh", "-c", withLoopback, "sh", "python3", "-B"));
    command.add("verification/reproductions/" + script);
    command.addAll(List.of(arguments));
    return command;
  }

  /** A script that is asked to end cleans up, and its nodes end with it in any case. */
  private static void await(Process script) throws InterruptedException {
    try {
      if (!script.waitFor(TIMEOUT_MINUTES, MINUTES)) {
        script.destroy();
        script.waitFor(1, MINUTES);
      }
    } finally {
      script.destroyForcibly().waitFor();
    }
  }

  /** Lays out the launcher and the JARs as the archive does, where the launcher builds nothing. */
  private static Path unpack(Path scratch) throws IOException {
    var lib = Files.createDirectory(scratch.resolve("lib"));
    var target = Block.ROOT.resolve("cli/target");
    try (var jars = Files.list(target.resolve("lib"))) {
      for (var jar : Stream.concat(jars, Stream.of(target.resolve("fermata.jar"))).toList()) {
        Files.createSymbolicLink(lib.resolve(jar.getFileName()), jar);
      }
    }
    var launcher = scratch.resolve("fermata");
    return Files.copy(Block.ROOT.resolve("fermata"), launcher, StandardCopyOption.COPY_ATTRIBUTES);
  }

  /** Divides the cores that this process may use. */
  private static List<String> setsOfCores() {
    var status = Path.of("/proc/self/status");
    var cores =
        (Files.exists(status) ? Block.read(status) : "Cpus_allowed_list: 0")
            .lines()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .flatMap(line -> Stream.of(line.split(":")[1].strip().split(",")))
            .map(range -> Stream.of(range.split("-")).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList();
    return IntStream.range(0, Math.max(1, cores.size() / CORES))
        .mapToObj(set -> cores.stream().skip((long) set * CORES).limit(CORES))
        .map(set -> set.map(String::valueOf).collect(joining(",")))
        .toList();
  }
}
