package dev.fermata.node.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.core.port.ObjectStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the stores do where services and machines differ. */
class StoresTest {
  private final Properties before = (Properties) System.getProperties().clone();
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private volatile UnaryOperator<String> bodyByQuery = _ -> "";

  StoresTest() throws IOException {
    System.setProperty("aws.accessKeyId", "made-up");
    System.setProperty("aws.secretAccessKey", "made-up");
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestHeaders());
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(bodyByQuery.apply(exchange.getRequestURI().getQuery()).getBytes(UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void tidyUp() {
    server.stop(0);
    System.setProperties(before);
  }

  @Test
  void aListingThatBeginsTooEarlyAndKeepsNoOrderIsPutRight() {
    var more = "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
    bodyByQuery =
        query -> query.contains("continuation") ? page("", "c") : page(more, "b", "e", "d", "a");

    assertThat(bucket("one").list("cuts", "b", 2)).containsExactly("c", "d");
  }

  @Test
  void aWriteHasTheChecksumThatObjectLockDemands() {
    bucket("one").create("a", "abc".getBytes(UTF_8));

    assertThat(requests.getFirst().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void loopbackIsReachedWithoutTheProxy() throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.start();
    try {
      System.setProperty("http.proxyHost", "127.0.0.1");
      System.setProperty("http.proxyPort", String.valueOf(proxy.getAddress().getPort()));

      assertThat(bucket("one").create("a", new byte[1])).isTrue();
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aCopyHasAnotherIdentityAndAnotherPathToTheSameFolderHasNot(@TempDir Path dir)
      throws IOException {
    var original = Files.createDirectory(dir.resolve("original"));
    var copy = Files.createDirectory(dir.resolve("copy"));
    new FolderStore(original).create("owner", new byte[1]);
    Files.copy(
        original.resolve("owner"), copy.resolve("owner"), StandardCopyOption.COPY_ATTRIBUTES);

    assertThat(identityOf(new FolderStore(original)))
        .isEqualTo(
            identityOf(new FolderStore(Files.createSymbolicLink(dir.resolve("mount"), original))))
        .isNotEqualTo(identityOf(new FolderStore(copy)));
    assertThat(identityOf(bucket("one")))
        .isEqualTo(identityOf(bucket("one")))
        .isNotEqualTo(identityOf(bucket("two")));
  }

  @Test
  void aNewFileBelongsToTheOwnerOfItsFolder(@TempDir Path dir) throws IOException {
    if (Files.getAttribute(dir, "unix:uid").equals(0)
        && Files.readString(Path.of("/proc/self/uid_map")).contains("4294967295")) {
      Files.setAttribute(
          dir, "unix:uid", 10_001); // Only the real root can write in another's place.
    }
    new FolderStore(dir).create("fence", new byte[1]);

    assertThat(Files.getOwner(dir.resolve("fence"))).isEqualTo(Files.getOwner(dir));
  }

  @Test
  void aListingHoldsNoMoreNamesThanItReturns() {
    var first = new FirstNames("1000", 2);
    for (int name = 9_999; name >= 1_000; name--) {
      first.add(String.valueOf(name));
      assertThat(first.toList()).hasSizeLessThan(3);
    }
    assertThat(first.toList()).containsExactly("1001", "1002");
  }

  private static String identityOf(ObjectStore store) {
    return store.stat("owner").identity();
  }

  private ObjectStore bucket(String name) {
    return StoreClients.open(
        "s3://%s?region=any&endpoint=http://127.0.0.1:%d"
            .formatted(name, server.getAddress().getPort()));
  }

  private static String page(String rest, String... names) {
    return Stream.of(names)
        .map(it -> "<Contents><Key>cuts/" + it + "</Key></Contents>")
        .collect(Collectors.joining("", "<ListBucketResult>" + rest, "</ListBucketResult>"));
  }
}
