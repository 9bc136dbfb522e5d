package dev.fermata.spring;

import java.sql.Connection;
import java.sql.SQLException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** The starter's own statements on one connection, and what it takes to make them durable. */
final class Session {
  /** How long a statement of the starter may wait, as for a standby. */
  static final int PATIENCE_SECONDS = 10;

  /** After this silence the server is taken for gone. One that has lost its power says nothing. */
  static final int SILENCE_MILLIS = 2 * PATIENCE_SECONDS * 1_000;

  /**
   * Makes the transaction's end wait for the disk and the standby, and warn if it stops waiting.
   */
  static final String DEMAND_DURABILITY =
      """
      set local client_min_messages = warning;
      select set_config('synchronous_commit', 'on', true)
        where current_setting('synchronous_commit') <> 'remote_apply'
      """;

  final JdbcTemplate db;
  private final Connection connection;

  Session(Connection connection) {
    this.connection = connection;
    db = new JdbcTemplate(new SingleConnectionDataSource(connection, true));
  }

  /**
   * Runs a statement that ends a transaction. If its wait for the standby is cancelled, PostgreSQL
   * reports success and only warns. That text depends on the server's language, so any warning
   * fails the attempt.
   */
  void end(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.setQueryTimeout(PATIENCE_SECONDS);
      statement.execute(sql);
      if (statement.getWarnings() != null) {
        throw new CallRefusedException(503, "The database's standby has not acknowledged it.");
      }
    }
  }
}
