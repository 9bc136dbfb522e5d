package dev.fermata.verification.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Runs the machine's own tools, each to its end. One that fails throws what it printed. */
public final class Commands {
  private Commands() {}

  public static void run(String... command) {
    var _ = output(command);
  }

  /** Why it fails, unless it succeeds. */
  public static Optional<String> whyNot(String... command) {
    try {
      run(command);
      return Optional.empty();
    } catch (IllegalStateException | UncheckedIOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  public static String output(String... command) {
    try {
      var process = new ProcessBuilder(command).redirectErrorStream(true).start();
      var output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(String.join(" ", command) + " failed: " + output.strip());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot run " + command[0] + ". Is it installed?", e);
    }
  }
}
