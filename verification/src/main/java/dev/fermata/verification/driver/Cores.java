package dev.fermata.verification.driver;

import java.util.List;

/** Keeps servers and their load on different cores, given as {@code taskset} lists like "0-11". */
public final class Cores {
  private Cores() {}

  /** What to put before a command to run it on these cores. */
  public static List<String> prefix(String cores) {
    return List.of("taskset", "--cpu-list", cores);
  }

  public static void pinThisProcess(String cores) {
    var pid = Long.toString(ProcessHandle.current().pid());
    Commands.run("taskset", "--all-tasks", "--pid", "--cpu-list", cores, pid);
  }
}
