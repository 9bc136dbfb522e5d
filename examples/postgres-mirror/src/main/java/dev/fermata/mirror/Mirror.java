package dev.fermata.mirror;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Query;
import dev.fermata.client.RefusedException;
import dev.fermata.client.UnknownOutcomeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * Follows one channel into PostgreSQL. It keeps nothing in memory between pages, so it may be
 * killed at any moment, and several copies may run at once.
 */
public final class Mirror {
  private static final Duration LONG_POLL = Duration.ofSeconds(20);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
  private static final int GONE = 410;

  /**
   * How long PostgreSQL may be silent, since a machine that loses its power closes no connection.
   * It doubles each time that it runs out, so that a long statement gets through in the end.
   */
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(20);

  /**
   * The SQL states for a lost connection, a standby, a rollback, no resources, a shutdown, and the
   * timeouts of transactions and locks.
   */
  private static final List<String> TRANSIENT_STATES =
      List.of("08", "25006", "40", "53", "57", "25P03", "25P04", "55P03");

  private final Client fermata;
  private final String channel;

  private Mirror(Client fermata, String channel) {
    this.fermata = fermata;
    this.channel = channel;
  }

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length < 3) {
      System.err.println("Usage: java -jar postgres-mirror.jar CHANNEL JDBC_URL FERMATA_URL...");
      System.exit(2);
    }
    var urls = Stream.of(arguments).skip(2).toList();
    try (var fermata = Client.of(urls, Credentials.fromEnvironment())) {
      new Mirror(fermata, arguments[0]).run(arguments[1]);
    }
  }

  /**
   * After a failure nobody knows whether the last transaction committed. The table's position says.
   */
  private void run(String jdbcUrl) throws SQLException, InterruptedException {
    var patience = FIRST_PATIENCE;
    while (true) {
      var settings = new Properties();
      settings.setProperty("targetServerType", "primary");
      settings.setProperty("socketTimeout", Long.toString(patience.toSeconds()));
      try (var connection = DriverManager.getConnection(jdbcUrl, settings)) {
        var table = MirrorTable.open(connection, channel, patience.dividedBy(2));
        table.claimFor(fermata.namespace());
        while (true) {
          advance(table);
          patience = FIRST_PATIENCE;
        }
      } catch (UnknownOutcomeException e) {
        System.err.println("Fermata does not answer: " + e.getMessage());
      } catch (RefusedException e) {
        if (e.status() != GONE) {
          throw e;
        }
        System.err.println("The snapshot has expired, and is loaded again: " + e.getMessage());
      } catch (SQLException e) {
        var state = Objects.toString(e.getSQLState(), "");
        if (TRANSIENT_STATES.stream().noneMatch(state::startsWith)) {
          throw e;
        }
        System.err.println("PostgreSQL does not answer: " + e.getMessage());
        if (isTimeout(e)) {
          patience = patience.multipliedBy(2);
        }
      }
      Thread.sleep(RETRY_PAUSE);
    }
  }

  private static boolean isTimeout(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(SocketTimeoutException.class::isInstance);
  }

  private void advance(MirrorTable table) throws SQLException {
    var position = table.position();
    if (position.equals(MirrorTable.NOT_LOADED)) {
      load(table, position);
      return;
    }
    try {
      table.apply(position, fermata.changes(channel, position, LONG_POLL));
    } catch (RefusedException e) {
      if (e.status() != GONE) {
        throw e;
      }
      System.err.println(e.getMessage());
      load(table, position);
    }
  }

  private void load(MirrorTable table, String position) throws SQLException {
    try (var file = new SnapshotFile()) {
      var at = file.write(fermata.readPages(Query.of(channel)));
      if (table.replace(position, at, file.read())) {
        System.err.println("Loaded a snapshot of " + channel + " at " + at);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot keep the snapshot in a temporary file.", e);
    }
  }
}
