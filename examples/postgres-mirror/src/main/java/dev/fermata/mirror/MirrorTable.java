package dev.fermata.mirror;

import dev.fermata.client.ChangePage;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Iterator;

/**
 * One channel's rows in PostgreSQL, and the position that they stand at.
 *
 * <p>Rows and position change in one transaction, which begins with a compare-and-set of the
 * position. That alone makes each change count exactly once.
 */
final class MirrorTable {
  static final String NOT_LOADED = "";

  private static final int BATCH_ROWS = 256;

  /**
   * The lock keeps two mirrors from creating the tables at once. A tuple is too large for a key.
   */
  private static final String CREATE =
      """
      SELECT pg_advisory_xact_lock(hashtext('fermata_tuples'));
      CREATE TABLE IF NOT EXISTS fermata_positions (
        channel text PRIMARY KEY,
        position text NOT NULL);
      ALTER TABLE fermata_positions ADD IF NOT EXISTS namespace text;
      CREATE TABLE IF NOT EXISTS fermata_tuples (
        channel text NOT NULL,
        key text NOT NULL,
        tuple jsonb NOT NULL,
        count bigint NOT NULL CHECK (count > 0));
      CREATE INDEX IF NOT EXISTS fermata_tuples_by_key
        ON fermata_tuples (channel, key, jsonb_hash(tuple))
      """;

  private static final String ALL_EXIST =
      """
      SELECT FROM pg_class JOIN pg_namespace AS n ON n.oid = relnamespace
      WHERE nspname = current_schema()
        AND relname IN ('fermata_positions', 'fermata_tuples', 'fermata_tuples_by_key')
        AND (relname <> 'fermata_positions' OR EXISTS (
          SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attname = 'namespace'))
      HAVING count(*) = 3
      """;

  /**
   * A mirror that is frozen, or has lost its power, keeps its transaction's locks. Its connection
   * is known by its name, and ending that only rolls the transaction back.
   */
  private static final String END_SILENT_MIRRORS =
      """
      SELECT pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE application_name = current_setting('application_name')
        AND datname = current_database() AND usename = session_user
        AND xact_start IS NOT NULL AND wait_event_type = 'Client'
        AND state_change < now() - ?::interval
      """;

  private static final String ADD =
      """
      MERGE INTO fermata_tuples AS t
      USING (VALUES (?, ?, ?::jsonb, ?)) AS c (channel, key, tuple, count)
      ON t.channel = c.channel AND t.key = c.key
        AND jsonb_hash(t.tuple) = jsonb_hash(c.tuple) AND t.tuple = c.tuple
      WHEN MATCHED AND t.count + c.count = 0 THEN DELETE
      WHEN MATCHED THEN UPDATE SET count = t.count + c.count
      WHEN NOT MATCHED THEN INSERT VALUES (c.channel, c.key, c.tuple, c.count)
      """;

  private final Connection connection;
  private final String channel;

  private MirrorTable(Connection connection, String channel) {
    this.connection = connection;
    this.channel = channel;
  }

  /** Takes over from any mirror of this channel that has been silent in a transaction so long. */
  static MirrorTable open(Connection connection, String channel, Duration silence)
      throws SQLException {
    var table = new MirrorTable(connection, channel);
    table.finds("SELECT set_config('application_name', 'mirror ' || md5(?), false)", channel);
    // A plan that was made for the empty table would scan it for each row of a snapshot.
    table.finds("SELECT set_config('enable_seqscan', 'off', false)");
    table.finds(END_SILENT_MIRRORS, silence.toString());
    // Creating the index waits for every channel's writers, even if it exists.
    if (!table.finds(ALL_EXIST)) {
      try (var create = connection.createStatement()) {
        create.execute(CREATE);
      }
    }
    table.update(
        "INSERT INTO fermata_positions VALUES (?, ?) ON CONFLICT DO NOTHING", channel, NOT_LOADED);
    connection.setAutoCommit(false);
    return table;
  }

  /**
   * Keeps out the mirrors of other namespaces, in which this position is just as valid. Rows that
   * no namespace has claimed may be a mixture, so they are loaded anew.
   */
  void claimFor(String namespace) throws SQLException {
    update(
        "UPDATE fermata_positions SET namespace = ?, position = ? WHERE channel = ? AND namespace IS NULL",
        namespace,
        NOT_LOADED,
        channel);
    boolean isOwn =
        finds(
            "SELECT FROM fermata_positions WHERE channel = ? AND namespace = ?",
            channel,
            namespace);
    connection.commit();
    if (!isOwn) {
      throw new IllegalStateException(
          "These tables have the '%s' of another namespace than '%s'. Give each namespace a schema of its own, with currentSchema in the URL."
              .formatted(channel, namespace));
    }
  }

  String position() throws SQLException {
    try (var select =
        connection.prepareStatement("SELECT position FROM fermata_positions WHERE channel = ?")) {
      select.setString(1, channel);
      try (var row = select.executeQuery()) {
        row.next();
        var position = row.getString(1);
        connection.commit();
        return position;
      }
    }
  }

  /** Applies a page, unless the table has moved on from the position that it was read after. */
  void apply(String after, ChangePage page) throws SQLException {
    if (move(after, page.next())) {
      try (var add = connection.prepareStatement(ADD)) {
        for (var change : page.changes()) {
          addToBatch(add, change.key(), change.tuple().toString(), change.count());
        }
        add.executeBatch();
      }
    }
    connection.commit();
  }

  /** Replaces all rows by those of a snapshot, on the same condition. Says whether it did. */
  boolean replace(String from, String to, Iterator<SnapshotFile.Row> rows) throws SQLException {
    boolean moved = move(from, to);
    if (moved) {
      update("DELETE FROM fermata_tuples WHERE channel = ?", channel);
      try (var add = connection.prepareStatement(ADD)) {
        while (rows.hasNext()) {
          for (int i = 0; i < BATCH_ROWS && rows.hasNext(); i++) {
            var row = rows.next();
            addToBatch(add, row.key(), row.tuple(), row.count());
          }
          add.executeBatch();
        }
      }
    }
    connection.commit();
    return moved;
  }

  private boolean move(String from, String to) throws SQLException {
    var sql = "UPDATE fermata_positions SET position = ? WHERE channel = ? AND position = ?";
    return update(sql, to, channel, from) == 1;
  }

  private void addToBatch(PreparedStatement add, String key, String tuple, long count)
      throws SQLException {
    add.setString(1, channel);
    add.setString(2, key);
    add.setString(3, tuple);
    add.setLong(4, count);
    add.addBatch();
  }

  private int update(String sql, String... values) throws SQLException {
    try (var statement = connection.prepareStatement(sql)) {
      return bound(statement, values).executeUpdate();
    }
  }

  /** Runs a query, and says whether it has found a row. */
  private boolean finds(String sql, String... values) throws SQLException {
    try (var statement = connection.prepareStatement(sql);
        var rows = bound(statement, values).executeQuery()) {
      return rows.next();
    }
  }

  private static PreparedStatement bound(PreparedStatement statement, String... values)
      throws SQLException {
    for (int i = 0; i < values.length; i++) {
      statement.setString(i + 1, values[i]);
    }
    return statement;
  }
}
