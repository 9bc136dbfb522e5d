package dev.fermata.examples.shop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A call that the shop has confirmed is never sent again, so its row must outlive any kill. */
class DurabilityIT {
  private static final String SECRET = "a".repeat(32);
  private static final int KILLS = 10;
  private static final int CLIENTS = 12;
  private static final int CALLS_BETWEEN_KILLS = 500;
  private static final int CALLS_TO_OVERFLOW = 3_000;
  private static final int CALLS_WHILE_FULL = 60;
  private static final int CALLS_WITH_ROOM = 20;
  private static final int BYTES_OF_A_TORN_RECORD = 50;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> confirmed = ConcurrentHashMap.newKeySet();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path scratch;

  @Test
  @Timeout(900)
  void noConfirmedCallIsLostToKillsUnderLoad() throws Exception {
    for (int kill = 1; kill <= KILLS; kill++) {
      int port = ShopIT.freePorts();
      var shop = start(port);
      var clients =
          Stream.generate(() -> new Thread(() -> call(shop, port))).limit(CLIENTS).toList();
      try {
        clients.forEach(Thread::start);
        while (confirmed.size() < kill * CALLS_BETWEEN_KILLS) {
          assertThat(shop.isAlive()).as("the shop runs; see %s", scratch).isTrue();
          Thread.sleep(5);
        }
      } finally {
        shop.destroyForcibly().waitFor();
      }
      for (var client : clients) {
        client.join();
      }
    }

    confirmed.removeAll(stored());
    assertThat(confirmed).as("the calls that were lost").isEmpty();
  }

  /** A limit on the size of its files stands in for a full disk. */
  @Test
  @Timeout(900)
  void noCallIsConfirmedThatCannotBeWritten() throws Exception {
    int port = ShopIT.freePorts();
    var shop = start(port, "bash", "-c", "ulimit -f 2048 && exec \"$@\"", "-");
    try {
      while (!call(port, "invoice", "ann", "t")) {
        assertThat(shop.isAlive()).as("the shop runs; see %s", scratch).isTrue();
        Thread.sleep(50);
      }
      for (int n = 0; n < CALLS_TO_OVERFLOW; n++) {
        call(port, n % 10 == 0 ? "invoice" : "approve", "ann", "t".repeat(1000));
      }
    } finally {
      shop.destroyForcibly().waitFor();
    }

    assertThat(confirmed.size()).isLessThan(CALLS_TO_OVERFLOW);
    confirmed.removeAll(stored());
    assertThat(confirmed).as("the calls that were lost").isEmpty();
  }

  /** The disk fills in the middle of a record, and later has room again. */
  @Test
  @Timeout(900)
  void noConfirmedCallIsLostToADiskThatWasFullForAWhile() throws Exception {
    int port = ShopIT.freePorts();
    var shop = start(port);
    try {
      confirmInvoices(shop, port);
      limitFileSize(shop, String.valueOf(largestFileOfTheDatabase() + BYTES_OF_A_TORN_RECORD));
      for (int n = 0; n < CALLS_WHILE_FULL; n++) {
        call(port, "invoice", "ann", "t");
      }
      limitFileSize(shop, "unlimited");
      confirmInvoices(shop, port);
    } finally {
      shop.destroyForcibly().waitFor();
    }

    int confirmedWhileFull = confirmed.size() - 2 * CALLS_WITH_ROOM;
    confirmed.removeAll(stored());
    assertThat(confirmed).as("the calls that were lost").isEmpty();
    assertThat(confirmedWhileFull).isLessThan(CALLS_WHILE_FULL);
  }

  private long largestFileOfTheDatabase() throws IOException {
    try (var files = Files.list(scratch)) {
      var database = files.map(Path::toFile).filter(it -> it.getName().startsWith("shop."));
      return database.filter(File::isFile).mapToLong(File::length).max().orElseThrow();
    }
  }

  private void confirmInvoices(Process shop, int port) throws InterruptedException {
    int wanted = confirmed.size() + CALLS_WITH_ROOM;
    while (confirmed.size() < wanted) {
      if (!call(port, "invoice", "ann", "t")) {
        assertThat(shop.isAlive()).as("the shop runs; see %s", scratch).isTrue();
        Thread.sleep(50);
      }
    }
  }

  private static void limitFileSize(Process shop, String bytes) throws Exception {
    var limit = new ProcessBuilder("prlimit", "--pid=" + shop.pid(), "--fsize=" + bytes + ":");
    assertThat(limit.start().waitFor()).as("the exit code of prlimit").isZero();
  }

  private Process start(int port, String... wrapper) throws IOException {
    var command = new ArrayList<>(List.of(wrapper));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx400m", "-XX:TieredStopAtLevel=1", "-jar", "target/shop-app.jar"));
    command.add("--server.port=" + port);
    var shop = new ProcessBuilder(command);
    shop.environment().put("SHOP_DATA", scratch.toString());
    shop.environment().put("SHOP_SECRET", SECRET);
    return shop.redirectErrorStream(true).redirectOutput(scratch.resolve("log").toFile()).start();
  }

  private void call(Process shop, int port) {
    for (int n = 0; shop.isAlive(); n++) {
      if (!call(port, n % 2 == 0 ? "approve" : "invoice", "c" + n % 5, "t")) {
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }

  /** Returns whether the shop confirmed the call. */
  private boolean call(int port, String operation, String customer, String token) {
    var key = UUID.randomUUID().toString();
    var body = "{\"id\": \"w\", \"customer\": \"" + customer + "\", \"total\": 1}";
    var request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/fermata/shop/" + operation))
            .headers("Authorization", "Bearer " + SECRET, "Content-Type", "application/json")
            .header("Fermata-Call", key)
            .headers("Idempotency-Key", key, "Fermata-Workflow", "w", "Fermata-Reply-Token", token)
            .timeout(Duration.ofSeconds(30))
            .POST(HttpRequest.BodyPublishers.ofString(body));
    var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());
    return response.handle((it, failure) -> failure == null && it.statusCode() < 300).join()
        && confirmed.add(key);
  }

  private Set<String> stored() throws Exception {
    var settings = new Properties();
    try (var in = Files.newInputStream(Path.of("src/main/resources/application.properties"))) {
      settings.load(in);
    }
    var url = settings.getProperty("spring.datasource.url");
    var folder = url.substring(url.indexOf("${SHOP_DATA"), url.indexOf('}') + 1);
    var keys = new HashSet<String>();
    var sql = "select call_key from approvals union select call_key from invoices";
    try (var db = DriverManager.getConnection(url.replace(folder, scratch.toString()));
        var statement = db.createStatement();
        var rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        keys.add(rows.getString(1));
      }
    }
    return keys;
  }
}
