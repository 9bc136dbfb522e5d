package dev.fermata.cli.durability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.verification.driver.Await;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server of this test's own, from Debian's package or else from the PATH. */
final class Postgres implements AutoCloseable {
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql");

  private final Path folder;
  private final int port;
  private Process server;

  /** The folder is opened to all, since PostgreSQL refuses to run as root. */
  Postgres(Path folder) throws IOException {
    this.folder = folder;
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    try (var free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    var init = command("initdb", "--auth=trust", "--username=test", "--no-sync", "data").start();
    var output = new String(init.getInputStream().readAllBytes(), UTF_8);
    assertThat(init.onExit().join().exitValue()).as(output).isZero();
    server = start();
    awaitServer();
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
  }

  /** Kills the server and its children without warning, so that the next start must recover. */
  void crashAndRestart() {
    close();
    server = start();
    awaitServer();
  }

  /** The first column of a query. */
  List<String> query(String sql) throws SQLException {
    try (var connection = DriverManager.getConnection(url());
        var statement = connection.createStatement();
        var result = statement.executeQuery(sql)) {
      var rows = new ArrayList<String>();
      while (result.next()) {
        rows.add(result.getString(1));
      }
      return rows;
    }
  }

  @Override
  public void close() {
    var processes = Stream.concat(Stream.of(server.toHandle()), server.descendants()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    server.onExit().join();
  }

  /** A start fails for as long as a child of the killed server has its shared memory. */
  private void awaitServer() {
    Await.require(
        "PostgreSQL to start; see " + folder.resolve("log"),
        () -> {
          server = server.isAlive() ? server : start();
          try {
            return !query("SELECT 1").isEmpty();
          } catch (SQLException _) {
            return false;
          }
        });
  }

  private Process start() {
    try {
      return command("postgres", "-D", "data", "-h", "127.0.0.1", "-p", "" + port, "-k", "")
          .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ProcessBuilder command(String program, String... arguments) throws IOException {
    var command = new ArrayList<String>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    command.add(find(program));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
  }

  private static String find(String program) throws IOException {
    if (!Files.isDirectory(DEBIAN)) {
      return program;
    }
    try (var versions = Files.list(DEBIAN)) {
      return versions
          .map(version -> version.resolve("bin").resolve(program))
          .filter(Files::exists)
          .map(Path::toString)
          .max(Comparator.naturalOrder())
          .orElse(program);
    }
  }
}
