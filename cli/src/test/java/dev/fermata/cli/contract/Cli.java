package dev.fermata.cli.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.cli.Fermata;
import dev.fermata.verification.driver.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A command that has run in a process of its own, as it does for a user. */
public record Cli(int exitCode, String output) {
  public static Cli fermata(Object... arguments) {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command = new ArrayList<>(List.of(java, "-XX:TieredStopAtLevel=1"));
    command.addAll(S3Server.JVM_FLAGS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Fermata.class.getName()));
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    return run(command);
  }

  static Cli run(List<String> command) {
    try {
      var process = new ProcessBuilder(command).redirectErrorStream(true).start();
      var output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Cli(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String succeeds() {
    assertThat(exitCode).as(output).isZero();
    return output;
  }

  /** Asserts that the command failed, and returns its message. */
  public String fails() {
    assertThat(exitCode).as(output).isEqualTo(1);
    assertThat(output).doesNotContain("\tat ");
    return output;
  }
}
