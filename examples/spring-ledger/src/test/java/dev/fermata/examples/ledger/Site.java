package dev.fermata.examples.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** PostgreSQL, the application and three nodes, as processes that can be killed. */
final class Site implements AutoCloseable {
  enum Part {
    DATABASE,
    APPLICATION,
    NODES
  }

  private static final String SECRET = "a".repeat(32);
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql");
  private static final Path CLI = Path.of("../../cli/target").toAbsolutePath();

  final JdbcTemplate db;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<Part, Process> processes = new EnumMap<>(Part.class);
  private final int databasePort = freePort();
  private final int applicationPort = freePort();
  private final String database =
      "jdbc:postgresql://127.0.0.1:" + databasePort + "/postgres?user=test";
  private final Path folder;

  /** The folder is opened to all, since PostgreSQL refuses to run as root. */
  Site(Path folder) throws Exception {
    this.folder =
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    db = new JdbcTemplate(new DriverManagerDataSource(database));
    succeed(postgres("initdb", "--auth=trust", "--username=test", "--no-sync", "data"));
  }

  void start(Part part) throws Exception {
    switch (part) {
      case DATABASE -> await("PostgreSQL", this::tryDatabase);
      case APPLICATION -> {
        processes.put(
            part,
            java(
                System.getProperty("java.class.path"),
                LedgerApplication.class.getName(),
                "--server.address=127.0.0.1",
                "--server.port=" + applicationPort));
        await("the application", () -> send("none", "c", "t", "{}").statusCode() == 501);
      }
      case NODES -> fermata("up", "--dir", "cluster", "--port", "0");
    }
  }

  void kill(Part part) throws IOException {
    var all = new ArrayList<ProcessHandle>();
    var process = processes.remove(part);
    if (process != null) {
      all.add(process.toHandle());
      process.descendants().forEach(all::add);
    } else if (part == Part.NODES && Files.exists(folder.resolve("cluster/cluster.json"))) {
      inClusterFile("\"pid\" *: *(\\d+)")
          .forEach(pid -> ProcessHandle.of(Long.parseLong(pid)).ifPresent(all::add));
    }
    all.forEach(ProcessHandle::destroyForcibly);
    // An orphan that nobody reaps stays alive, but has no command.
    await("their end", () -> all.stream().allMatch(it -> it.info().command().isEmpty()));
  }

  List<String> nodes() throws IOException {
    return inClusterFile("(http://[0-9.:]+)");
  }

  String metrics() throws Exception {
    var all = new StringBuilder();
    for (var node : nodes()) {
      var request = HttpRequest.newBuilder(URI.create(node + "/metrics")).build();
      all.append(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
    return all.toString();
  }

  void fermata(String... arguments) throws Exception {
    succeed(java(CLI + "/fermata.jar:" + CLI + "/lib/*", "dev.fermata.cli.Fermata", arguments));
  }

  /** Calls the application as a node would. */
  HttpResponse<String> send(String operation, String call, String token, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + applicationPort + "/fermata/ledger/" + operation))
            .headers("Authorization", "Bearer " + SECRET, "Fermata-Workflow", "o'clock")
            .headers("Fermata-Call", call, "Fermata-Reply-Token", token)
            .POST(HttpRequest.BodyPublishers.ofString(body));
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** An exception counts as not yet. */
  void await(String what, Callable<Boolean> condition) {
    Exception last = null;
    for (var end = Instant.now().plus(Duration.ofMinutes(3)); Instant.now().isBefore(end); ) {
      try {
        Thread.sleep(50);
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        last = e;
      }
    }
    throw new AssertionError("Waited in vain for " + what + "; see " + folder, last);
  }

  @Override
  public void close() throws IOException {
    for (var part : Part.values()) {
      kill(part);
    }
  }

  /** A start fails for as long as a child of the killed server has its shared memory. */
  private boolean tryDatabase() throws IOException {
    var server = processes.get(Part.DATABASE);
    if (server == null || !server.isAlive()) {
      processes.put(
          Part.DATABASE,
          postgres(
              "postgres",
              "-Ddata",
              "-h127.0.0.1",
              "-p" + databasePort,
              "-k",
              "",
              "--max_prepared_transactions=100"));
    }
    return !db.queryForList("select 1").isEmpty();
  }

  private List<String> inClusterFile(String regex) throws IOException {
    var text = Files.readString(folder.resolve("cluster/cluster.json"));
    return Pattern.compile(regex).matcher(text).results().map(it -> it.group(1)).toList();
  }

  private Process postgres(String program, String... arguments) throws IOException {
    var command = new ArrayList<String>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    try (var versions = Files.isDirectory(DEBIAN) ? Files.list(DEBIAN) : Stream.<Path>empty()) {
      command.add(
          versions
              .map(it -> it + "/bin/" + program)
              .max(Comparator.naturalOrder())
              .orElse(program));
    }
    return launch(command, arguments);
  }

  private Process java(String classPath, String main, String... arguments) throws IOException {
    return launch(
        List.of(System.getProperty("java.home") + "/bin/java", "-cp", classPath, main), arguments);
  }

  private Process launch(List<String> command, String... arguments) throws IOException {
    var builder =
        new ProcessBuilder(Stream.concat(command.stream(), Stream.of(arguments)).toList());
    builder.environment().putAll(Map.of("LEDGER_SECRET", SECRET, "LEDGER_DATABASE", database));
    builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    builder.environment().put("FERMATA_JIT_WARMUP", "false");
    var log = ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile());
    return builder.directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log).start();
  }

  private void succeed(Process process) throws Exception {
    assertThat(process.waitFor()).as(Files.readString(folder.resolve("log"))).isZero();
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
