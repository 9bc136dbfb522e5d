package dev.fermata.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.Fermata;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs command lines that were meant for containers as processes, and kills those that remain. */
final class Processes implements AutoCloseable {
  private final List<Process> started = new ArrayList<>();
  private final Path log;

  Processes(Path log) {
    this.log = log;
  }

  Process start(List<String> arguments) throws IOException {
    var process = fermata(arguments).redirectOutput(Redirect.appendTo(log.toFile())).start();
    started.add(process);
    return process;
  }

  /** Runs a command whose words are separated by spaces. It must succeed. Returns its output. */
  String run(String command) throws Exception {
    var process = fermata(List.of(command.strip().split("\\s+"))).start();
    started.add(process);
    var output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
    return output;
  }

  private static ProcessBuilder fermata(List<String> arguments) {
    var java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Xmx512m",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            Fermata.class.getName());
    var builder = new ProcessBuilder(Stream.concat(java, arguments.stream()).toList());
    builder.environment().put("FERMATA_JIT_WARMUP", "false");
    return builder.redirectErrorStream(true);
  }

  @Override
  public void close() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
