package dev.fermata.benchmarks.yardstick;

import static java.util.stream.Collectors.joining;

import dev.fermata.node.local.JvmFlags;
import dev.fermata.verification.driver.Cores;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A checkout in which {@code ./fermata build} has run. */
record Build(Path root) {
  private static final String LIBRARIES = "cli/target/lib";
  private static final String PROGRAM = "examples/tidewell/target/tidewell.jar";

  /** With these a short run reaches the compiled code and the touched heap of a long one. */
  private static final List<String> WARM_SOONER =
      List.of("-XX:CompileThresholdScaling=0.3", "-Xms2g", "-XX:+AlwaysPreTouch");

  Build {
    if (!Files.isDirectory(root.resolve(LIBRARIES)) || !Files.exists(root.resolve(PROGRAM))) {
      throw new IllegalArgumentException(
          root + " is no built checkout of Fermata. Run ./fermata build there first.");
    }
  }

  byte[] program() throws IOException {
    return Files.readAllBytes(root.resolve(PROGRAM));
  }

  /** Starts {@link ThreeNodes} with the flags that this build gives a node on those cores. */
  Process startNodes(Path folder, int firstPort, List<Integer> cores) throws IOException {
    List<String> flags;
    try (var output = java(cores, List.of(), JvmFlags.class, WARM_SOONER).start().inputReader()) {
      flags = output.readAllLines();
    }
    var arguments = List.of(folder.toString(), Integer.toString(firstPort));
    return java(cores, flags, ThreeNodes.class, arguments)
        .redirectErrorStream(true)
        .redirectOutput(Files.createDirectories(folder).resolve("nodes.log").toFile())
        .start();
  }

  private ProcessBuilder java(
      List<Integer> cores, List<String> flags, Class<?> main, List<String> arguments) {
    var command =
        new ArrayList<>(Cores.prefix(cores.stream().map(String::valueOf).collect(joining(","))));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    // This module comes last, for a build that has no yardstick yet.
    var classPath = root.resolve(LIBRARIES, "*") + File.pathSeparator + thisModule();
    command.addAll(List.of("-cp", classPath, main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  private static Path thisModule() {
    try {
      return Path.of(Build.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
