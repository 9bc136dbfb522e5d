package dev.fermata.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.node.Namespaces;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real node on a host that does what hosts ordinarily do to a server. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostHabitsTest {
  /** Fills standard error, a pipe that nobody reads, until a write to it would block. */
  private static final String FILL_STDERR =
      "dd if=/dev/zero of=/dev/fd/3 bs=512 oflag=nonblock 3>&2 2>/dev/null";

  private static final int ENDED_BY_SIGTERM = 143;

  @TempDir private Path dir;
  private final HttpClient http = HttpClient.newHttpClient();
  private int port;
  private int peerPort;
  private Process node;

  @AfterEach
  void stop() throws InterruptedException {
    if (node != null) {
      node.destroyForcibly().waitFor();
    }
    http.shutdownNow();
  }

  @Test
  void itCommitsAndStopsThoughNobodyReadsItsLog() throws Exception {
    start(FILL_STDERR);

    var founding = "{'peers': ['127.0.0.1:%d'], 'shards': 1, 'replicas': 1}".formatted(peerPort);
    insist("POST", "/v1/admin/founding", founding);
    var put = "{'put': [{'channel': 'notes', 'key': 'k', 'tuple': {}}]}";
    assertThat(insist("PUT", "/v1/transactions/t", put)).contains("committed");
    assertThat(insist("GET", "/metrics", "")).contains("fermata_log_dropped_lines_total 0");

    signal("TERM");
    assertThat(node.waitFor()).isEqualTo(ENDED_BY_SIGTERM);
    assertThat(node.getErrorStream().readAllBytes()).as("the pipe was full").containsOnly(0);
  }

  @Test
  void itExitsOnBadInputThoughNobodyReadsWhy() throws Exception {
    start(FILL_STDERR, "--scrub-rate", "0");

    assertThat(node.waitFor()).isEqualTo(1);
  }

  @Test
  void itOutlivesARotationWithSighupAndWritesItsLastLineToTheNewFile() throws Exception {
    var log = dir.resolve("node.log");
    start(":", "--log", log.toString());
    insist("GET", "/health/live", "");

    Files.move(log, dir.resolve("node.log.1"));
    signal("HUP");
    insist("GET", "/health/live", "");
    signal("TERM");

    assertThat(node.waitFor()).isEqualTo(ENDED_BY_SIGTERM);
    assertThat(log).content().contains("n1 stops");
  }

  @Test
  void itSaysThatItCannotWriteItsLog() throws Exception {
    start(":", "--log", dir.toString());

    assertThat(refusal()).contains("Cannot write the log", "--log");
  }

  @Test
  void itRefusesToStartOnLoopbackIfItsSeedIsOnAnotherMachine() throws Exception {
    start(
        withDebiansHostsFile(), "--host", "n1.shop.test", "--seeds", "n1.shop.test:1,192.0.2.1:1");

    assertThat(refusal()).contains("loopback address 127.0.1.1", "seed 192.0.2.1:1", "--bind");
  }

  @Test
  void itSaysThatItsNameIsLoopbackAndWhyItCannotReachEachSeed() throws Exception {
    start(
        withDebiansHostsFile(), "--host", "n1.shop.test", "--seeds", "127.0.0.9:1,no.shop.test:1");

    var lines = node.errorReader().lines();
    var warnings =
        lines.filter(it -> it.matches(".* WARN +(OwnAddress|Dialler): .*")).limit(3).toList();
    assertThat(String.join("\n", warnings))
        .contains(
            "loopback address 127.0.1.1 on this machine, so no other machine can reach",
            "Cannot reach 127.0.0.9:1, since the connection to 127.0.0.9 fails",
            "Cannot reach no.shop.test:1, since the lookup of no.shop.test fails");
  }

  @ParameterizedTest
  @ValueSource(strings = {"noexec", "ro", "size=1m"})
  void itSaysWhatToDoAboutATemporaryFolderThatItCannotUse(String mountOption) throws Exception {
    var folder = Files.createDirectory(dir.resolve("tmp"));
    start(
        Namespaces.after(
            "mount -t tmpfs -o %s tmpfs '%s'; export JDK_JAVA_OPTIONS='-Djava.io.tmpdir=%2$s'"
                .formatted(mountOption, folder)));

    assertThat(refusal()).contains("the temporary folder " + folder, "noexec", "FERMATA_JVM_FLAGS");
  }

  private List<String> withDebiansHostsFile() throws Exception {
    var hosts = Files.writeString(dir.resolve("hosts"), "127.0.1.1 n1.shop.test\n");
    return Namespaces.after("mount --bind '" + hosts + "' /etc/hosts");
  }

  private String refusal() throws Exception {
    var said = node.errorReader().readAllAsString();
    assertThat(node.waitFor()).as(said).isEqualTo(1);
    assertThat(said).doesNotContain("\tat ");
    return said;
  }

  /** Starts a node from a shell, after a command that prepares its surroundings. */
  private void start(String preparation, String... options) throws IOException {
    start(List.of("sh", "-c", preparation + "; exec \"$@\"", "sh"), options);
  }

  private void start(List<String> launcher, String... options) throws IOException {
    try (var one = new ServerSocket(0);
        var other = new ServerSocket(0)) {
      port = one.getLocalPort();
      peerPort = other.getLocalPort();
    }
    var command = new ArrayList<>(launcher);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx400m", "-XX:TieredStopAtLevel=1"));
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(NodeCommand.class.getName(), "--no-jit-warmup", "--id", "n1"));
    command.addAll(List.of("--data", dir.resolve("data").toString()));
    command.addAll(List.of("--port", "" + port, "--peer-port", "" + peerPort));
    command.addAll(List.of(options));
    node = new ProcessBuilder(command).start();
  }

  private void signal(String name) throws Exception {
    var kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + node.pid()).start();
    assertThat(kill.waitFor()).isZero();
  }

  /** Repeats a request until its outcome is known, which must be a success. */
  private String insist(String method, String path, String body) throws InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .build();
    while (true) {
      assertThat(node.isAlive()).as("the node runs").isTrue();
      try {
        var response = http.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() < 500) {
          assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
          return response.body();
        }
      } catch (IOException _) {
        // It does not listen yet.
      }
      Thread.sleep(100);
    }
  }
}
