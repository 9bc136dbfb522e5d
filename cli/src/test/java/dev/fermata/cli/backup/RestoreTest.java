package dev.fermata.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.client.Client;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RestoreTest {
  /** On a slow link it waits behind large ones, for longer than the 15 s of a usual request. */
  @Test
  void aSmallPieceMayWaitLongBehindOthers() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/v1/admin/backups",
        exchange -> {
          Await.sleep(Duration.ofSeconds(17));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    node.start();
    var urls = List.of("http://localhost:" + node.getAddress().getPort());
    try (var client = Client.of(urls, Duration.ZERO)) {
      var step = Steps.on(0).setLoad(Piece.newBuilder().setLast(true));
      assertThatCode(() -> new Steps(client).take(step)).doesNotThrowAnyException();
    } finally {
      node.stop(0);
    }
  }

  /** On a slow link, the client's patience is over before a piece has arrived. */
  @Test
  void aPieceIsSentAgainThoughItsConnectionBrokeAfterThePatienceWasOver() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var broken = new AtomicBoolean();
    node.createContext(
        "/v1/admin/backups",
        exchange -> {
          if (broken.getAndSet(true)) {
            exchange.sendResponseHeaders(200, -1);
          }
          exchange.close();
        });
    node.start();
    var urls = List.of("http://localhost:" + node.getAddress().getPort());
    try (var client = Client.of(urls, Duration.ZERO)) {
      var step = Steps.on(0).setLoad(Piece.newBuilder().setLast(true));
      assertThatCode(() -> new Steps(client).take(step)).doesNotThrowAnyException();
    } finally {
      node.stop(0);
    }
  }

  @Test
  void otherShardsAreLoadedWhileOneIsSlow() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var loaded = new CopyOnWriteArrayList<String>();
    node.setExecutor(Thread::startVirtualThread);
    node.createContext(
        "/v1/admin/backups",
        exchange -> {
          var piece = BackupRequest.parseFrom(exchange.getRequestBody()).getLoad();
          Await.require("the other shard", () -> piece.getShard() == 1 || loaded.contains("1:2"));
          loaded.add(piece.getShard() + ":" + piece.getNumber());
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    node.start();
    try (var client = Client.of(List.of("http://localhost:" + node.getAddress().getPort()))) {
      var loader = new PieceLoader(new Steps(client), _ -> {});
      for (int i = 0; i < 6; i++) {
        loader.add(Piece.newBuilder().setShard(i % 2).setNumber(i / 2).build());
      }
      loader.finish();
    } finally {
      node.stop(0);
    }
    assertThat(loaded).containsExactly("1:0", "1:1", "1:2", "0:0", "0:1", "0:2");
  }

  @Test
  void aFolderWithAnotherClusterIsRefusedBeforeItsNodesAreStarted(@TempDir Path dir)
      throws IOException {
    var file = dir.resolve("monday.backup");
    try (var archive = new BackupFile.Writer(file)) {
      archive.add(Manifest.newBuilder().setReplicas(1).build());
      archive.finish();
    }
    var nodes = "{\"id\": \"live\", \"nodes\": [{\"id\": \"n1\", \"log\": \"%s\"}]}";
    Files.writeString(dir.resolve("cluster.json"), nodes.formatted(dir.resolve("n1.log")));
    var command =
        CommandLine.populateCommand(new RestoreCommand(), file.toString(), "--dir", dir.toString());

    assertThatThrownBy(command::call).hasMessageContaining("holds another cluster");
  }

  @Test
  void aBackupThatLacksAPieceIsNotWhole(@TempDir Path dir) throws IOException {
    var file = dir.resolve("monday.backup");
    try (var archive = new BackupFile.Writer(file)) {
      archive.add(Manifest.newBuilder().setShards(1).build());
      archive.add(Piece.newBuilder().setNumber(0).build());
      archive.add(Piece.newBuilder().setNumber(2).setLast(true).build());
      archive.finish();
    }

    assertThatThrownBy(() -> BackupFile.verify(file)).hasMessageContaining("lacks piece 1");
  }

  @Test
  void aMisspeltServiceIsRefusedBeforeAnyNodeIsAsked(@TempDir Path dir) throws IOException {
    var file = dir.resolve("monday.backup");
    try (var archive = new BackupFile.Writer(file)) {
      archive.add(Manifest.newBuilder().putServices("bank", "https://bank").build());
      archive.finish();
    }
    var command =
        CommandLine.populateCommand(
            new RestoreCommand(),
            file.toString(),
            "--peers=127.0.0.1:1",
            "--cluster=http://127.0.0.1:1",
            "--service=bnak=http://stub");

    assertThatThrownBy(command::call).hasMessageContainingAll("no service 'bnak'", "[bank]");
  }

  @Test
  void soIsAUrlThatADeployWouldRefuse(@TempDir Path dir) {
    var manifest = Manifest.newBuilder().putServices("bank", "https://bank").build();
    var restore = new FileRestore(dir, manifest);

    assertThatThrownBy(() -> restore.requireSound(Map.of("bank", "127.0.0.1:8080")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void soIsANameThatLeavesAnotherNamespacesServiceAtItsRealAddress(@TempDir Path dir) {
    var manifest =
        Manifest.newBuilder()
            .putServices("bank", "https://bank")
            .putServices(Namespace.named("buying").stored("bank"), "https://bank");
    var restore = new FileRestore(dir, manifest.build());

    assertThatThrownBy(() -> restore.requireSound(Map.of("bank", "http://stub")))
        .hasMessageContaining("[buying/bank]");
    assertThatCode(
            () -> restore.requireSound(Map.of("bank", "http://stub", "buying/bank", "http://stub")))
        .doesNotThrowAnyException();
  }
}
