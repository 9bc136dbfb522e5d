package dev.fermata.node;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Gives a test's process a network and mounts of its own, so it can have its own hosts file. */
public final class Namespaces {
  private Namespaces() {}

  /**
   * Returns the words that run a command after a shell script, both in new namespaces that have
   * only loopback. It skips the test if the machine allows none.
   */
  public static List<String> after(String script) throws IOException, InterruptedException {
    var words = new ArrayList<>(List.of("unshare", "--net", "--mount"));
    if (!"root".equals(System.getProperty("user.name"))) {
      words.add("--map-root-user");
    }
    var probe = new ProcessBuilder("sh", "-c", String.join(" ", words) + " true");
    assumeTrue(probe.start().waitFor() == 0, "This needs namespaces.");
    var loopback = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up";
    words.addAll(List.of("sh", "-ec", loopback + "; " + script + "; exec \"$@\"", "sh"));
    return words;
  }
}
