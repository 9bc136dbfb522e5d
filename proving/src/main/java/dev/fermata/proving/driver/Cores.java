package dev.fermata.proving.driver;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Keeps servers and their load on different cores, given as {@code taskset} lists like "0-11". */
public final class Cores {
  private Cores() {}

  /** What to put before a command to run it on these cores. */
  public static List<String> prefix(String cores) {
    return List.of("taskset", "--cpu-list", cores);
  }

  public static void pinThisProcess(String cores) throws IOException {
    var pid = Long.toString(ProcessHandle.current().pid());
    run("taskset", "--all-tasks", "--pid", "--cpu-list", cores, pid);
  }

  public static void run(String... command) throws IOException {
    var _ = output(command);
  }

  /** Runs a command to its end, and returns what it printed. */
  public static String output(String... command) throws IOException {
    var process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
    return output;
  }
}
