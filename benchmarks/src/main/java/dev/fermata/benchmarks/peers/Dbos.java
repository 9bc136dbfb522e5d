package dev.fermata.benchmarks.peers;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.toMap;

import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** DBOS workers, on a PostgreSQL primary with one synchronous standby. */
final class Dbos implements Peer {
  private static final int WORKERS = 8;
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root. */
  private static final List<String> OWNER =
      System.getProperty("user.name").equals("root")
          ? List.of("--reuid=postgres", "--regid=postgres", "--clear-groups")
          : List.of();

  private final List<URI> workers;
  private final int primaryPort;
  private final String database;

  Dbos(int port) throws IOException {
    Servers.requireFree(port, WORKERS + 2);
    this.workers = Servers.urls(port, WORKERS);
    this.primaryPort = port + WORKERS;
    this.database = "postgresql://postgres@127.0.0.1:" + primaryPort + "/postgres";
  }

  @Override
  public List<URI> urls() {
    return workers;
  }

  @Override
  public void start(Servers servers, URI stubs) throws IOException {
    PeerFiles.install("node");
    PeerFiles.install("postgresql");
    startDatabase(servers);
    var _ = sql(Files.readString(PeerFiles.file("dbos/books.sql")));
    for (var worker : workers) {
      int port = worker.getPort();
      servers.start(
          "worker-" + port,
          PeerFiles.node(
              "dbos/worker.js", "PORT=" + port, "DATABASE=" + database, "STUBS=" + stubs));
      servers.awaitListening(workers.getFirst()); // The first makes DBOS's tables.
    }
    workers.forEach(servers::awaitListening);
  }

  @Override
  public boolean needsStocking() {
    return true;
  }

  @Override
  public Optional<Map<String, Long>> balances() throws IOException {
    if (!isStandbySynchronous()) {
      throw new IllegalStateException("PostgreSQL has lost its standby.");
    }
    return Optional.of(
        sql("select key, balance from accounts")
            .lines()
            .map(row -> row.split("\\|", -1))
            .collect(toMap(row -> row[0], row -> Long.parseLong(row[1]))));
  }

  private void startDatabase(Servers servers) throws IOException {
    var folder = servers.folder();
    if (!OWNER.isEmpty()) {
      Files.setPosixFilePermissions(
          folder.resolve(".."), PosixFilePermissions.fromString("rwx--x--x"));
      Commands.run("chown", "postgres", folder.toString());
    }
    var primary = folder.resolve("primary");
    var standby = folder.resolve("standby");
    asOwner(tool("initdb"), "-D" + primary, "-Upostgres", "-Atrust", "-EUTF8", "--locale=C");
    Files.write(
        primary.resolve("postgresql.conf"),
        Files.readAllBytes(PeerFiles.file("dbos/postgresql.conf")),
        StandardOpenOption.APPEND);
    startPostgres(servers, primary, primaryPort);
    servers.await("PostgreSQL", () -> !sql("select 1").isEmpty());
    asOwner(tool("pg_basebackup"), "-D" + standby, "-d" + database, "-R", "--checkpoint=fast");
    startPostgres(servers, standby, primaryPort + 1);
    servers.await("PostgreSQL's standby", this::isStandbySynchronous);
  }

  private static void startPostgres(Servers servers, Path data, int port) throws IOException {
    var command = List.of(tool("postgres"), "-D" + data, "-p" + port);
    servers.start("postgres-" + port, OWNER, "QUIT", command);
  }

  private boolean isStandbySynchronous() throws IOException {
    return sql("select sync_state from pg_stat_replication").strip().equals("sync");
  }

  private String sql(String text) throws IOException {
    return Commands.output(tool("psql"), "-X", "--no-align", "--tuples-only", "-c", text, database);
  }

  private static void asOwner(String... command) {
    var words = Stream.of(List.of("setpriv"), OWNER, List.of(command));
    Commands.run(words.flatMap(List::stream).toArray(String[]::new));
  }

  /** A program of the newest version that is installed. */
  private static String tool(String name) throws IOException {
    try (var versions = Files.list(VERSIONS)) {
      return versions
          .filter(version -> Files.exists(version.resolve("bin/postgres")))
          .max(comparingDouble(version -> Double.parseDouble(version.toFile().getName())))
          .orElseThrow()
          .resolve("bin/" + name)
          .toString();
    }
  }
}
