package dev.fermata.verification.chaos.nemesis;

import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Linux namespaces with a network, mounts and processes of their own. Firewall rules and small
 * disks are made only in there, and the kernel removes them, and every node, however the run ends.
 */
public final class Sandbox {
  private static final String INSIDE = "FERMATA_SANDBOX";

  private Sandbox() {}

  public static boolean isInside() {
    return System.getenv(INSIDE) != null;
  }

  /** Why this machine allows no sandbox, unless it does. */
  public static Optional<String> whyNot() {
    return Commands.whyNot(within("true"));
  }

  /** Runs this process's own command again in a sandbox, and returns its exit code. */
  public static int rerunInside() throws IOException {
    // The JDK's own account of a command line is cut short if that is long.
    var own = new ArrayList<>(List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0")));
    own.add(1, "-XX:-UsePerfData"); // Its file is named by the pid, which is 1 in every sandbox.
    var builder = new ProcessBuilder(within(own.toArray(String[]::new))).inheritIO();
    builder.environment().put(INSIDE, "1");
    var sandbox = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> end(sandbox)));
    return sandbox.onExit().join().exitValue();
  }

  /** Lets the run inside remove its folder first. */
  private static void end(Process sandbox) {
    sandbox.children().forEach(ProcessHandle::destroy);
    sandbox.onExit().join();
  }

  private static String[] within(String... command) {
    boolean root = "root".equals(System.getProperty("user.name"));
    return Stream.of(
            List.of("setpriv", "--pdeathsig=KILL"),
            List.of("unshare", "--net", "--pid", "--mount-proc", "--kill-child"),
            root ? List.<String>of() : List.of("--map-root-user"),
            List.of(
                "sh", "-c", "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && exec \"$@\"", "sh"),
            List.of(command))
        .flatMap(List::stream)
        .toArray(String[]::new);
  }
}
