package dev.fermata.cli.durability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.S3Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Holds a folder and a real S3 server to the same contract. */
class ObjectStoresIT {
  /** SeaweedFS lets one loser of a race try every 2 s, so there are few of them in many races. */
  private static final int RIVALS = 2;

  private static final int RACES = 24;

  @TempDir private static Path scratch;
  @AutoClose private static S3Server server;

  @BeforeAll
  static void startServer() throws IOException {
    assumeTrue(S3Server.isInstalled(), "SeaweedFS is not installed");
    server = new S3Server(scratch.resolve("s3"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "s3", "encrypted"})
  void objectsAreListedInOrderAndDeleted(String kind) throws IOException {
    var store = open(kind);
    assertThat(store.list("log", "", 5)).isEmpty();
    for (var name : List.of("log/03", "log/01", "log/00/deeper", "log/04", "log/02", "logs/01")) {
      assertThat(store.create(name, bytes(name))).isTrue();
    }
    store.delete("log/03");
    store.delete("log/03");

    assertThat(store.list("log", "", 2)).containsExactly("01", "02");
    assertThat(store.list("log", "01", 5)).containsExactly("02", "04");
    assertThat(store.get("log/04")).isEqualTo(bytes("log/04"));
    assertThat(store.get("log/03")).isNull();
    assertThat(store.compareAndSet("log/03", bytes("log/03"), bytes("back"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"file", "s3", "encrypted"})
  void onlyOneOfRivalWritesWins(String kind) throws IOException {
    var store = open(kind);
    sideBySide(RACES, race -> race(store, "races/" + race));
  }

  @Test
  void aBucketWithVersioningKeepsNothingOfADeletedObject() {
    var url = server.url("archive").replace("s3://bucket/", "s3://versioned/");
    var endpoint = URI.create(url.substring(url.indexOf("http:")));
    var builder = S3Client.builder().region(Region.US_EAST_1).endpointOverride(endpoint);
    try (var s3 = builder.forcePathStyle(true).build()) {
      s3.createBucket(it -> it.bucket("versioned"));
      s3.putBucketVersioning(
          it -> it.bucket("versioned").versioningConfiguration(to -> to.status("Enabled")));
      var store = StoreClients.open(url);
      store.create("log/1", bytes("pruned"));
      store.create("log/10", bytes("kept"));

      store.delete("log/1");
      store.delete("log/1");

      var left = s3.listObjectVersions(it -> it.bucket("versioned"));
      assertThat(left.versions()).extracting(ObjectVersion::key).containsExactly("archive/log/10");
      assertThat(left.deleteMarkers()).isEmpty();
      assertThat(store.get("log/1")).isNull();
    }
  }

  /** Two copies of one disk could both redeem its stop token there. */
  @Test
  void aServiceThatIgnoresIfMatchIsRefused() throws IOException {
    var careless = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    careless.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            boolean creates = exchange.getRequestHeaders().containsKey("If-None-Match");
            exchange.sendResponseHeaders(creates ? 412 : 200, 0);
            exchange
                .getResponseBody()
                .write(bytes(exchange.getRequestMethod().equals("GET") ? "valid" : ""));
          }
        });
    careless.start();
    try {
      var store =
          StoreClients.open(
              "s3://bucket/prefix?region=any&endpoint=http://127.0.0.1:"
                  + careless.getAddress().getPort());

      assertThatThrownBy(() -> store.compareAndSet("token", bytes("valid"), bytes("spent")))
          .isInstanceOf(ObjectStore.Unavailable.class)
          .hasMessageContaining("ignores the condition If-Match");
    } finally {
      careless.stop(0);
    }
  }

  @Test
  void anEncryptedObjectNeedsItsKeyAndItsName() throws IOException {
    var folder = Files.createDirectory(scratch.resolve("encrypted"));
    var store = encrypted(folder, "a");
    store.create("secret", bytes("in the clear"));
    Files.copy(folder.resolve("secret"), folder.resolve("moved"));
    Files.write(folder.resolve("short"), new byte[3]);

    assertThat(new String(Files.readAllBytes(folder.resolve("secret")), UTF_8))
        .doesNotContain("in the clear");
    assertThatThrownBy(() -> encrypted(folder, "b").get("secret")).hasMessageContaining("this key");
    assertThatThrownBy(() -> store.get("moved")).hasMessageContaining("damaged");
    assertThatThrownBy(() -> store.get("short")).hasMessageContaining("damaged");
  }

  @Test
  void aMissingFolderIsUnavailableAndNotEmpty() {
    var store = StoreClients.open(scratch.resolve("unmounted").toUri().toString());

    assertThatThrownBy(() -> store.get("a/b")).isInstanceOf(ObjectStore.Unavailable.class);
    assertThatThrownBy(() -> store.list("a", "", 1)).hasMessageContaining("no such folder");
    assertThatThrownBy(() -> store.create("a/b", bytes(""))).hasMessageContaining("no such folder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"file:relative", "/no/scheme", "s3://bucket/no-region", "s3:opaque"})
  void aBadUrlIsRefused(String url) {
    assertThatThrownBy(() -> StoreClients.open(url)).hasMessageContaining("A store's URL is");
  }

  private static int race(ObjectStore store, String name) {
    var first = bytes("first " + winner(i -> store.create(name, bytes("first " + i))));
    assertThat(store.get(name)).isEqualTo(first);

    int second = winner(i -> store.compareAndSet(name, first, bytes("second " + i)));
    assertThat(store.get(name)).isEqualTo(bytes("second " + second));
    return second;
  }

  private static int winner(IntFunction<Boolean> write) {
    var outcomes = sideBySide(RIVALS, write);
    assertThat(outcomes).containsOnlyOnce(true);
    return outcomes.indexOf(true);
  }

  private static <T> List<T> sideBySide(int count, IntFunction<T> work) {
    var start = new Phaser(count);
    IntFunction<CompletableFuture<T>> begin =
        number ->
            CompletableFuture.supplyAsync(
                () -> {
                  start.arriveAndAwaitAdvance();
                  return work.apply(number);
                },
                Thread.ofPlatform()::start);
    return Await.joinAll(IntStream.range(0, count).mapToObj(begin).toList());
  }

  private static ObjectStore open(String kind) throws IOException {
    var name = UUID.randomUUID().toString();
    if (kind.equals("encrypted")) {
      return encrypted(Files.createDirectory(scratch.resolve(name)), "a");
    }
    return StoreClients.open(
        kind.equals("s3")
            ? server.url(name)
            : Files.createDirectory(scratch.resolve(name)).toUri().toString());
  }

  private static ObjectStore encrypted(Path folder, String letter) throws IOException {
    var key = Files.writeString(Files.createTempFile(scratch, "key", ""), letter.repeat(32));
    return StoreClients.open(folder.toUri() + "?key=" + key);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
