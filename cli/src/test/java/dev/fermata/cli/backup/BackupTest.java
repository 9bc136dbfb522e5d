package dev.fermata.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The command's side of a backup. The test plays the cluster. */
class BackupTest {
  private final CompletableFuture<Long> keptAlive = new CompletableFuture<>();
  private final AtomicInteger shards = new AtomicInteger(1);
  private final AtomicInteger tries = new AtomicInteger();
  private final Queue<Integer> openImages = new ConcurrentLinkedQueue<>();
  private volatile IntPredicate refusesTry = _ -> false;
  private volatile IntPredicate splitsAtTry = _ -> false;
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

  /**
   * As in a resharding, each split spoils two tries: its shard refuses, and then the view grows.
   */
  @Test
  void itStartsAgainAfterEachSplitAndHasEveryShard(@TempDir Path dir) throws IOException {
    var file = dir.resolve("monday.backup");
    refusesTry = number -> number < 8 && number % 2 == 1;
    splitsAtTry = number -> number <= 8 && number % 2 == 0;

    assertThat(backUp(file)).isZero();

    assertThat(BackupFile.verify(file).getShards()).isEqualTo(5);
    assertThat(openImages).isEmpty();
  }

  @Test
  void itGivesUpOnAShardThatKeepsRefusingAndLeavesNoFile(@TempDir Path dir) throws IOException {
    refusesTry = _ -> true;

    assertThat(backUp(dir.resolve("monday.backup"))).isOne();

    assertThat(tries).hasValue(3);
    assertThat(dir).isEmptyDirectory();
  }

  private int backUp(Path file) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/v1/admin/backups", this::serve);
    node.start();
    try {
      var url = "http://localhost:" + node.getAddress().getPort();
      return new CommandLine(new BackupCommand()).execute(file.toString(), "--cluster", url);
    } finally {
      node.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    var step = BackupRequest.parseFrom(exchange.getRequestBody());
    if (step.hasOpen() && step.getShard() == 0) {
      if (refusesTry.test(tries.incrementAndGet())) {
        respond(exchange, 409, "{\"error\": \"conflict\", \"detail\": \"Split.\"}".getBytes(UTF_8));
        return;
      }
      shards.addAndGet(splitsAtTry.test(tries.get()) ? 1 : 0);
    }
    var response = BackupResponse.newBuilder().setImage(1);
    if (step.hasDescribe()) {
      response.getManifestBuilder().setShards(shards.get()).setFormat(format);
    } else if (step.hasOpen()) {
      openImages.add(step.getShard());
    } else if (step.hasClose()) {
      openImages.remove(step.getShard());
    } else if (step.hasSeal()) {
      format = 6;
    } else if (step.getFetch().getNumber() < 0) {
      keptAlive.complete(step.getFetch().getImage());
    } else if (step.hasFetch()) {
      response.getPieceBuilder().setShard(step.getShard()).setLast(true);
    }
    respond(exchange, 200, response.build().toByteArray());
  }

  private static void respond(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
  }
}
