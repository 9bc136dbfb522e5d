package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The restore command makes no deed unasked, unless it is told that the backup is the last state.
 */
class RestoredDeedsIT {
  private final AtomicInteger payments = new AtomicInteger();
  private final HttpServer bank = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

  @TempDir Path files;
  @TempDir Path old;
  @TempDir Path restored;
  @TempDir Path moved;

  RestoredDeedsIT() throws IOException {
    bank.createContext(
        "/pay",
        exchange -> {
          payments.incrementAndGet();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    bank.start();
  }

  @AfterEach
  void leaveNothingRunning() {
    bank.stop(0);
    Stream.of(old, restored, moved)
        .filter(LocalCluster::existsIn)
        .forEach(it -> LocalCluster.open(it).close());
  }

  @Test
  void onlyTheDefaultPausesAndOnlyItsReasonResumes() throws IOException {
    var backup = backUpAWaitingPayout();

    fermata("restore", backup, "--dir", restored, "--port", 0).succeeds();
    var url = goAhead(restored);
    try (var client = Client.of(List.of(url))) {
      Await.require("the pause", () -> client.status("w").paused() != null);
      assertThat(fermata("resume", "--all", "--cluster", url).succeeds())
          .contains("1 left paused as restored");
      assertThat(payments).hasValue(0);

      fermata("resume", "--all", "--reason", "restored", "--cluster", url).succeeds();
      Await.require("the commit", () -> client.status("w").committed());
      assertThat(payments).hasValue(1);
    }

    fermata("restore", backup, "--dir", moved, "--port", 0, "--last-state").succeeds();
    goAhead(moved);
    Await.require("the payment", () -> payments.get() == 2);
  }

  private Path backUpAWaitingPayout() throws IOException {
    fermata("up", "--dir", old, "--port", 0, "--nodes", 1, "--shards", 1).succeeds();
    var url = LocalCluster.open(old).urls().getFirst();
    var jar = files.resolve("payout.jar");
    Files.write(jar, Program.pack(List.of(Payout.class)).toByteArray());
    var service = "bank=http://127.0.0.1:" + bank.getAddress().getPort();
    fermata("deploy", jar, "--service", service, "--cluster", url).succeeds();
    try (var client = Client.of(List.of(url))) {
      client.start("w", "payout", new Payout.Nothing());
    }
    var backup = files.resolve("backup");
    fermata("backup", backup, "--cluster", url).succeeds();
    LocalCluster.open(old).close();
    return backup;
  }

  private static String goAhead(Path dir) {
    var url = LocalCluster.open(dir).urls().getFirst();
    fermata("put", "go", "ahead", "{}", "--cluster", url).succeeds();
    return url;
  }
}
