package dev.fermata.benchmarks.yardstick;

import dev.fermata.node.process.NodeCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The main class of three real nodes in one JVM. With one lane each they load it as a node of three
 * lanes does, and their code is compiled once. It uses only what every build has, since it runs on
 * the class path of the build that is measured.
 */
public final class ThreeNodes {
  static final int COUNT = 3;

  private ThreeNodes() {}

  static List<String> urls(int firstPort) {
    return addresses(firstPort).stream().map(address -> "http://" + address).toList();
  }

  static List<String> peers(int firstPort) {
    return addresses(firstPort + 1);
  }

  private static List<String> addresses(int first) {
    return IntStream.range(0, COUNT).mapToObj(node -> "127.0.0.1:" + (first + 2 * node)).toList();
  }

  /** Takes a folder and the first of six ports, and runs until its standard input is closed. */
  public static void main(String[] arguments) throws IOException {
    var folder = Path.of(arguments[0]);
    int firstPort = Integer.parseInt(arguments[1]);
    for (int node = 0; node < COUNT; node++) {
      String[] options = {
        "--id=n" + (node + 1),
        "--data=" + folder.resolve("n" + (node + 1)),
        "--host=127.0.0.1",
        "--port=" + (firstPort + 2 * node),
        "--seeds=" + String.join(",", peers(firstPort)),
        "--neighbours=" + (COUNT - 1),
        "--lanes=1",
        "--no-jit-warmup"
      };
      Thread.ofPlatform().start(() -> NodeCommand.main(options));
    }
    var _ = System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
