package dev.fermata.cli.contract;

import static dev.fermata.cli.contract.Cli.fermata;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.fermata.cli.Fermata;
import dev.fermata.client.Client;
import dev.fermata.client.Query;
import dev.fermata.core.workflow.Program;
import dev.fermata.node.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node among a company's suppliers and files. */
@Timeout(180)
class CompanyIT {
  @TempDir private static Path dir;
  private static LocalCluster cluster;
  private static Client client;
  private static String url;
  private static String replyAddress;

  @BeforeAll
  static void start() throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      replyAddress = "127.0.0.1:" + free.getLocalPort();
    }
    var replies = "--node-flag=--reply-address=" + replyAddress;
    var credentials = "--node-flag=--service-headers=" + save("credentials", "");
    var data = dir.resolve("cluster");
    fermata("up", "--dir", data, "--port", 0, "--nodes", 1, "--shards", 2, replies, credentials)
        .succeeds();
    cluster = LocalCluster.open(data);
    url = cluster.urls().getFirst();
    client = Client.of(cluster.urls());
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void aCallIsSignedWithANewKeyAndAnsweredAtThePortForReplies() throws Exception {
    var arrived = new CompletableFuture<Headers>();
    var bank = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    bank.createContext(
        "/",
        call -> {
          arrived.complete(call.getRequestHeaders());
          call.sendResponseHeaders(202, -1);
        });
    bank.start();
    var base = "http://127.0.0.1:" + bank.getAddress().getPort();
    save(
        "credentials",
        """
        %1$s sign hmac-sha256 secret=s3cr3t {timestamp}.{body}  # since May
        %1$s X-Signature: {timestamp},{signature.hex}
        """
            .formatted(base));
    var log = Path.of(cluster.members().getFirst().log());
    while (!Files.readString(log).contains("credentials again")) {
      Thread.sleep(50);
    }
    var jar =
        Files.write(dir.resolve("payout.jar"), Program.pack(List.of(Payout.class)).toByteArray());
    fermata("deploy", jar, "--service", "bank=" + base, "--rate", "bank=10/s", "--cluster", url)
        .succeeds();
    fermata("put", "go", "ahead", "--cluster", url).succeeds();
    fermata(
            "start",
            "payout",
            "--id",
            "w",
            "--input-file",
            save("input", "{} // empty\n"),
            "--cluster",
            url)
        .succeeds();

    var signature = arrived.join().getFirst("X-Signature").split(",", 2);
    var mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("s3cr3t".getBytes(UTF_8), "HmacSHA256"));
    assertThat(HexFormat.of().parseHex(signature[1]))
        .isEqualTo(mac.doFinal((signature[0] + ".{}").getBytes(UTF_8)));

    var internet = new Http(List.of("http://" + replyAddress), HttpClient.Version.HTTP_1_1);
    for (var path :
        List.of("/v1/cluster", "/v1/workflows/w", "/metrics", "/", "/v1/replies/../cluster")) {
      internet.get(path).isProblem(404);
    }
    internet.post("/v1/admin/programs", "").isProblem(404);
    assertThat(internet.get("/health/ready").raw().statusCode()).isEqualTo(200);
    var reply = "/v1/replies/" + arrived.join().getFirst("Fermata-Reply-Token");
    assertThat(
            internet
                .send("POST", reply, "{}", "Origin", "https://bank.example")
                .join()
                .raw()
                .statusCode())
        .isEqualTo(200);
    assertThat(client.await("w").committed()).isTrue();
    assertThat(log).content().doesNotContain("s3cr3t");
    bank.stop(0);
  }

  @Test
  void aFileIsPutOnceHoweverOftenItIsInterruptedOrSaved() throws IOException {
    assertThat(put("offers", save("half", offers(2_000)), "--id=may").succeeds())
        .contains("Put 2,000 tuples.");
    assertThat(put("offers", save("all", offers(2_500)), "--id=may").succeeds())
        .contains("Put 500 tuples.", "the other 2,000");
    assertThat(
            put("offers", save("changed", "{\"buyer\": 1}\n" + offers(2_500)), "--id=may").fails())
        .contains("Lines 1 to 1000 of", "differ from")
        .doesNotContain("Choose a new one");
    assertThat(client.read(Query.of("offers")).count(0)).isEqualTo(2_500);

    put("bids", Files.writeString(dir.resolve("clean"), offers(3)), "--json").succeeds();
    put(
            "bids",
            save("saved", "# May\n\n" + offers(3).replaceAll("\\{(.*), (.*)}", "{$2,$1} # seen")),
            "--json")
        .succeeds();
    assertThat(client.read(Query.of("bids")).count(0)).isEqualTo(3);
  }

  @Test
  void aFileThatCannotBeReadIsNamedAndPutsNothing() throws IOException {
    var cut = save("cut", offers(1_500) + "{\"buyer\": ");
    assertThat(put("never", cut, "--json").fails())
        .contains("Line 1501 of " + cut + " is not JSON");
    var wide = Files.writeString(dir.resolve("wide"), offers(1), UTF_16);
    assertThat(put("never", wide, "--json").fails()).contains(wide + " is not text in UTF-8");
    var twice = save("twice", offers(1) + "{\"buyer\": 1, \"cents\": 5, \"cents\": 500}");
    assertThat(put("never", twice, "--json").fails()).contains("Line 2 of " + twice, "'cents'");
    assertThat(put("never", save("empty", ""), "--json").fails()).contains("holds no tuples");
    assertThat(client.read(Query.of("never")).count(0)).isZero();
  }

  @Test
  void theEnvironmentNamesTheCluster() {
    var java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var classes = System.getProperty("java.class.path");
    var status =
        List.of(
            "env",
            "FERMATA_CLUSTER=" + url,
            java,
            "-cp",
            classes,
            Fermata.class.getName(),
            "status",
            "--json");

    assertThat(Cli.run(status).succeeds()).contains(url);
  }

  private static Cli put(String channel, Path file, String option) {
    return fermata(
        "put", channel, "--from", file, "--key-field", "buyer", option, "--cluster", url);
  }

  private static String offers(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"buyer\": \"b" + i % 7 + "\", \"cents\": " + i + "}\n")
        .collect(joining());
  }

  /** Saves as Notepad does. */
  private static Path save(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), "\uFEFF" + text.replace("\n", "\r\n"));
  }
}
