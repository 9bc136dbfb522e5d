package dev.fermata.mirror;

import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import dev.fermata.client.Query;
import dev.fermata.client.RefusedException;
import dev.fermata.client.UnknownOutcomeException;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Follows one channel into PostgreSQL. It keeps nothing in memory between pages, so it may be
 * killed at any moment, and several copies may run at once.
 */
public final class Mirror {
  private static final Duration LONG_POLL = Duration.ofSeconds(20);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
  private static final int GONE = 410;

  /** The classes of SQL states for a lost connection, a rollback, no resources and a shutdown. */
  private static final List<String> TRANSIENT_STATES = List.of("08", "40", "53", "57");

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
    while (true) {
      try (var connection = DriverManager.getConnection(jdbcUrl)) {
        var table = MirrorTable.open(connection, channel);
        while (true) {
          advance(table);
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
      }
      Thread.sleep(RETRY_PAUSE);
    }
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
    var snapshot = fermata.read(Query.of(channel));
    if (table.replace(position, snapshot)) {
      System.err.println("Loaded a snapshot of " + channel + " at " + snapshot.position());
    }
  }
}
