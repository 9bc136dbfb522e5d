package dev.fermata.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.archive.Archive;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The commands that read an archive, against a made-up one and a made-up standby. */
class ArchiveRestoreTest {
  private static final int CUTS = 50;

  @TempDir Path dir;
  private ObjectStore store;

  @BeforeEach
  void writeCuts() {
    store = StoreClients.open(dir.toUri().toString());
    new Archive(store).claimFor("old");
    for (int number = 1; number <= CUTS; number++) {
      var cut = ArchiveCut.newBuilder().setNumber(number).setOldest(1).setStandby(true);
      cut.getManifestBuilder()
          .setShards(1)
          .getOriginBuilder()
          .setCluster("old")
          .getPositionBuilder()
          .setCounter(number);
      cut.addShardsBuilder().getImageBuilder().setFirstCut(1);
      new Archive(store).append(cut.build());
    }
  }

  @Test
  void aReadThatFailsIsRepeated() {
    var seen = ConcurrentHashMap.<String>newKeySet();
    var restore =
        restoreWith(
            name -> {
              if (seen.add(name)) {
                throw new ObjectStore.Unavailable("SlowDown", null);
              }
            });

    assertThatCode(restore::verify).doesNotThrowAnyException();
  }

  @Test
  void aStandbySeesPastSeveralLostCuts() {
    var restore = restoreWith(_ -> {});
    var archive = new Archive(store);
    archive.append(archive.latest().toBuilder().setNumber(CUTS + 10).setWallMillis(1_000).build());
    for (int poll = 0; poll < 100; poll++) {
      restore.advance();
    }

    assertThat(restore.point()).contains("00:00:01Z");
  }

  @Test
  void laterCutsAreFetchedWhileOneIsOnItsWay() {
    var seen = ConcurrentHashMap.<String>newKeySet();
    var restore =
        restoreWith(
            name -> {
              seen.add(name);
              Await.require(
                  "later cuts", () -> !name.equals("cuts/fffffffffffffffe") || seen.size() > 16);
            });

    assertThatCode(restore::verify).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatIsAheadOfTheArchiveIsLeftAlone(boolean promotes) throws IOException {
    var cluster =
        "{'id': 'new', 'origin': 'old@0', 'restoring': true, 'shards': [{}]}".replace('\'', '"');
    var ahead = BackupResponse.newBuilder();
    ahead
        .getProgressBuilder()
        .setPieces(9)
        .getBookmarkBuilder()
        .setCut(3)
        .getPositionBuilder()
        .setCounter(CUTS + 1);
    var loaded = new CopyOnWriteArrayList<Long>();
    var node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var step = BackupRequest.parseFrom(exchange.getRequestBody());
            boolean loads =
                step.hasLoad()
                    && step.getLoad().getNumber() >= 0
                    && loaded.add(step.getLoad().getNumber());
            exchange.sendResponseHeaders(loads ? 400 : 200, 0);
            exchange
                .getResponseBody()
                .write(step.hasLoad() ? ahead.build().toByteArray() : cluster.getBytes(UTF_8));
          }
        });
    node.start();
    try {
      Callable<Integer> command = promotes ? new PromoteCommand() : new RestoreCommand();
      CommandLine.populateCommand(
          command,
          dir.toUri().toString(),
          promotes ? "--never-forced" : "--replicas=1",
          promotes ? "--original" : "--port=0",
          "--peers=127.0.0.1:1",
          "--cluster=http://127.0.0.1:" + node.getAddress().getPort());

      assertThatThrownBy(command::call).hasMessageContaining("this archive ends before that");
    } finally {
      node.stop(0);
    }
    assertThat(loaded).isEmpty();
    assertThat(dir.resolve("fence")).doesNotExist();
  }

  private ArchiveRestore restoreWith(Consumer<String> beforeRequest) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          beforeRequest.accept((String) arguments[0]);
          return method.invoke(store, arguments);
        };
    Class<?>[] type = {ObjectStore.class};
    return new ArchiveRestore(
        "", (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), type, handler));
  }
}
