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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.util.FileSystemUtils;

/**
 * PostgreSQL, perhaps with a standby, the application and three nodes, as processes that can be
 * killed.
 */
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
  private final Map<Integer, Process> servers = new HashMap<>();
  private final int applicationPort = freePort();
  private int primaryPort = freePort(applicationPort);
  private int standbyPort = freePort(applicationPort, primaryPort);
  private final String database =
      "127.0.0.1:%d,127.0.0.1:%d/postgres?targetServerType=primary&hostRecheckSeconds=0&"
          .formatted(primaryPort, standbyPort);
  private final Path folder;
  private final List<String> settings;
  private Process application;

  /** The folder is opened to all, since PostgreSQL refuses to run as root. */
  Site(Path folder, String... applicationSettings) throws Exception {
    this.folder =
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    settings = new ArrayList<>(List.of(applicationSettings));
    settings.addAll(List.of("--server.address=127.0.0.1", "--server.port=" + applicationPort));
    db = admin(database);
    succeed(
        postgres("initdb", "--auth=trust", "--username=test", "--no-sync", "data" + primaryPort));
    start(Part.DATABASE);
    db.execute("create role app login; grant create on schema public to app");
  }

  void start(Part part) throws Exception {
    switch (part) {
      case DATABASE -> await("PostgreSQL", () -> tryServer(primaryPort));
      case APPLICATION -> {
        application =
            java(
                System.getProperty("java.class.path"),
                LedgerApplication.class.getName(),
                settings.toArray(String[]::new));
        await("the application", () -> send("none", "c", "t", "{}").statusCode() == 501);
      }
      case NODES -> {
        var credentials = applicationUrl() + "/fermata Authorization: Bearer " + SECRET;
        var headers = Files.writeString(folder.resolve("headers"), credentials);
        fermata(
            "up", "--dir", "cluster", "--port", "0", "--node-flag=--service-headers=" + headers);
      }
    }
  }

  void kill(Part part) throws IOException {
    switch (part) {
      case DATABASE -> kill(servers.remove(primaryPort));
      case APPLICATION -> kill(application);
      case NODES -> {
        if (Files.exists(folder.resolve("cluster/cluster.json"))) {
          kill(
              inClusterFile("\"pid\" *: *(\\d+)").stream()
                  .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                  .toList());
        }
      }
    }
  }

  /** Makes a new copy of the primary, for which its commits wait. */
  void addStandby() throws Exception {
    FileSystemUtils.deleteRecursively(folder.resolve("data" + standbyPort));
    succeed(
        postgres(
            "pg_basebackup",
            "-Ddata" + standbyPort,
            "-h127.0.0.1",
            "-p" + primaryPort,
            "-Utest",
            "-RN",
            "-cfast"));
    startStandby();
    setStandbyNames("*");
    await("the standby", () -> count("pg_stat_replication where sync_state = 'sync'") == 1);
  }

  void startStandby() {
    await("the standby", () -> tryServer(standbyPort));
  }

  /** It gets nothing more from the primary. */
  void cutStandbyOff() {
    kill(servers.remove(standbyPort));
  }

  void failOver() throws IOException {
    kill(Part.DATABASE);
    startStandby();
    admin("127.0.0.1:" + standbyPort + "/postgres?").execute("select pg_promote()");
    int lost = primaryPort;
    primaryPort = standbyPort;
    standbyPort = lost;
    setStandbyNames("");
  }

  int count(String rows, Object... parameters) {
    return db.queryForObject("select count(*) from " + rows, Integer.class, parameters);
  }

  /** The response to one step of a call, whose id is also the account that it debits by 1. */
  HttpResponse<String> step(String operation, String call)
      throws IOException, InterruptedException {
    return send(operation, call, "t", "{\"account\": \"" + call + "\", \"cents\": 1}");
  }

  /** A 5xx is tried again, as by a node, since a pool may have connections from before a kill. */
  List<Integer> steps(String call, String... operations) {
    int[] status = {0};
    return Stream.of(operations)
        .map(
            operation -> {
              await(
                  operation,
                  () -> {
                    status[0] = step(operation, call).statusCode();
                    return status[0] < 500;
                  });
              return status[0];
            })
        .toList();
  }

  String applicationUrl() {
    return "http://127.0.0.1:" + applicationPort;
  }

  private void setStandbyNames(String names) {
    db.execute("alter system set synchronous_standby_names = '" + names + "'");
    db.execute("select pg_reload_conf()");
  }

  private void kill(Process process) {
    if (process != null && process.isAlive()) {
      kill(Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList());
    }
  }

  private void kill(List<ProcessHandle> all) {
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

  void deploy(String ledgerUrl) throws Exception {
    var jar = Path.of("target/ledger.jar").toAbsolutePath().toString();
    fermata("deploy", jar, "--cluster", nodes().get(0), "--service", "ledger=" + ledgerUrl);
  }

  private void fermata(String... arguments) throws Exception {
    succeed(java(CLI + "/fermata.jar:" + CLI + "/lib/*", "dev.fermata.cli.Fermata", arguments));
  }

  /** Calls the application as a node would. */
  HttpResponse<String> send(String operation, String call, String token, String body)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(applicationUrl() + "/fermata/ledger/" + operation))
            .headers("Authorization", "Bearer " + SECRET, "Fermata-Workflow", "o'clock")
            .headers("Fermata-Call", call, "Fermata-Reply-Token", token)
            .timeout(Duration.ofMinutes(1))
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
    cutStandbyOff();
  }

  /** A start fails for as long as a child of the killed server has its shared memory. */
  private boolean tryServer(int port) throws IOException {
    var server = servers.get(port);
    if (server == null || !server.isAlive()) {
      servers.put(
          port,
          postgres(
              "postgres",
              "-Ddata" + port,
              "-h127.0.0.1",
              "-p" + port,
              "-k",
              "",
              "--max_prepared_transactions=100"));
    }
    return !admin("127.0.0.1:" + port + "/postgres?").queryForList("select 1").isEmpty();
  }

  private static JdbcTemplate admin(String address) {
    return new JdbcTemplate(
        new DriverManagerDataSource("jdbc:postgresql://" + address + "user=test"));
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
    builder
        .environment()
        .putAll(
            Map.of(
                "LEDGER_SECRET",
                SECRET,
                "LEDGER_DATABASE",
                "jdbc:postgresql://" + database + "user=app"));
    builder.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    builder.environment().put("FERMATA_JIT_WARMUP", "false");
    var log = ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile());
    return builder.directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log).start();
  }

  private void succeed(Process process) throws Exception {
    assertThat(process.waitFor()).as(Files.readString(folder.resolve("log"))).isZero();
  }

  private static int freePort(Integer... taken) throws IOException {
    try (var socket = new ServerSocket(0)) {
      int port = socket.getLocalPort();
      return List.of(taken).contains(port) ? freePort(taken) : port;
    }
  }
}
