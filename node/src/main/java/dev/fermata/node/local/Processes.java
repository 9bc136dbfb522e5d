package dev.fermata.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Starts, finds and signals the processes of nodes. A recorded pid is never trusted: it may have
 * gone to another program, and a node that was restarted by hand has a new one.
 */
final class Processes {
  private static final Path PROC = Path.of("/proc");

  private Processes() {}

  /** Starts a node that outlives this process, and that Ctrl-C in this terminal does not reach. */
  static Process start(Member member) {
    var command = new ArrayList<String>();
    Stream.of("/usr/bin/setsid", "/bin/setsid", "/usr/bin/nohup")
        .filter(tool -> new File(tool).canExecute())
        .findFirst()
        .ifPresent(command::add);
    command.addAll(member.command());
    try {
      return new ProcessBuilder(command)
          .directory(new File(member.log()).getParentFile())
          .redirectInput(new File("/dev/null"))
          .redirectErrorStream(true)
          .redirectOutput(Redirect.appendTo(new File(member.log())))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot start " + member.id() + ": " + e.getMessage(), e);
    }
  }

  /** Finds the processes whose arguments have this member's id and data folder. */
  static List<ProcessHandle> of(Member member) {
    return ProcessHandle.allProcesses().filter(process -> is(process, member)).toList();
  }

  static boolean is(ProcessHandle process, Member member) {
    var arguments = arguments(process);
    return says(arguments, "--id", member.id()) && says(arguments, "--data", member.data());
  }

  private static boolean says(List<String> arguments, String option, String value) {
    return Collections.indexOfSubList(arguments, List.of(option, value)) >= 0
        || arguments.contains(option + "=" + value);
  }

  /** Reads a process's arguments, from /proc if possible, since the JDK truncates them on Linux. */
  private static List<String> arguments(ProcessHandle process) {
    return Files.isDirectory(PROC)
        ? List.of(procFile(process, "cmdline").split("\0"))
        : process.info().arguments().map(List::of).orElse(List.of());
  }

  /** Whether the process has released its ports and files. A zombie counts as ended. */
  static boolean hasEnded(ProcessHandle process) {
    var status = procFile(process, "status");
    return !process.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
  }

  private static String procFile(ProcessHandle process, String name) {
    try {
      return new String(Files.readAllBytes(PROC.resolve(process.pid() + "/" + name)), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }

  /** Sends a signal that Java has no method for, such as STOP. */
  static void signal(ProcessHandle process, String signal) {
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
