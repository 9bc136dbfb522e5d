package dev.fermata.cli.durability;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EarlySignalIT {
  @Test
  void aNodeThatGetsSigtermWhileItsLanesStartStopsCleanly(@TempDir Path dir) throws Exception {
    int port;
    int peerPort;
    try (var first = new ServerSocket(0);
        var second = new ServerSocket(0)) {
      port = first.getLocalPort();
      peerPort = second.getLocalPort();
    }
    var log = dir.resolve("log");
    var node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                "dev.fermata.node.process.NodeCommand",
                "--id=n1",
                "--data=" + dir.resolve("data"),
                "--lanes=4",
                "--port=" + port,
                "--peer-port=" + peerPort,
                "--seeds=127.0.0.1:" + peerPort)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      while (node.isAlive() && !isOpen(peerPort)) {
        Thread.sleep(2);
      }
      node.destroy();
      node.waitFor();
    } finally {
      node.destroyForcibly();
    }

    assertThat(log).content().contains("n1 stops");
  }

  private static boolean isOpen(int port) {
    try (var _ = new Socket("127.0.0.1", port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
