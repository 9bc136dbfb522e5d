package dev.fermata.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command's side of a backup. The test plays a cluster of one shard. */
class BackupTest {
  private final CompletableFuture<Long> keptAlive = new CompletableFuture<>();
  private volatile int format = 5;

  /** A shard's log is part of the backup up to the seal, so it may have the new commands. */
  @Test
  void aFormatThatIsSwitchedOnBeforeTheSealIsNamedInTheFile(@TempDir Path dir) throws IOException {
    var file = dir.resolve("monday.backup");
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/admin/backups", this::serve);
    node.start();
    try (var client = Client.of(List.of("http://localhost:" + node.getAddress().getPort()))) {
      Backup.take(client, file, _ -> {});
    } finally {
      node.stop(0);
    }

    assertThat(BackupFile.verify(file).getFormat()).isEqualTo(6);
  }

  /** A node drops an image that nobody has asked for in a minute, however slow the link is. */
  @Test
  void anImageIsKeptAliveWhileNoPieceOfItIsFetched(@TempDir Path dir) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/admin/backups", this::serve);
    node.start();
    try (var client = Client.of(List.of("http://localhost:" + node.getAddress().getPort()))) {
      Backup.take(
          client,
          dir.resolve("monday.backup"),
          _ -> assertThat(keptAlive).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(1L));
    } finally {
      node.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    var step = BackupRequest.parseFrom(exchange.getRequestBody());
    var response = BackupResponse.newBuilder().setImage(1);
    if (step.hasDescribe()) {
      response.getManifestBuilder().setShards(1).setFormat(format);
    } else if (step.hasSeal()) {
      format = 6;
    } else if (step.getFetch().getNumber() < 0) {
      keptAlive.complete(step.getFetch().getImage());
    } else if (step.hasFetch()) {
      response.getPieceBuilder().setLast(true);
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      response.build().writeTo(exchange.getResponseBody());
    }
  }
}
