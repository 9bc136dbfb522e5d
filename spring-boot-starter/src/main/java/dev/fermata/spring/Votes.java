package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.springframework.jdbc.core.JdbcTemplate;

/**
 * What the database knows of calls, through one of the {@link ReservedConnections}: its prepared
 * transactions, and the table {@code fermata_votes}.
 *
 * <p>Invariant: every {@link State} that is returned is durable, on a synchronous standby too.
 * PostgreSQL shows a change before the standby has it. So a state is read in a transaction that
 * also writes, since its commit waits for all earlier log.
 *
 * <p>Invariant: nothing here waits for a participant's method, or for any row of the application.
 */
final class Votes {
  enum State {
    UNKNOWN,
    PREPARED,
    CONFIRMED,
    RELEASED
  }

  /**
   * Where a prepare must leave its transaction, so that its ending finds it.
   *
   * @param table with its schema, and quoted
   * @param identity tells this table from one of the same name in another database
   * @param owner the role that ends transactions. Only their owner may
   */
  record Place(String table, String identity, String owner, boolean mayDelete) {}

  private static final String UNDEFINED_OBJECT = "42704";
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /** So about one row in this many is overdue, once the table has stopped growing. */
  private static final int ROWS_SWEPT_BY_AN_ENDING = 16;

  private static final String FIND_PLACE =
      """
      select relnamespace::regnamespace || '.fermata_votes', current_database() || ' ' || oid,
        current_user, has_table_privilege(oid, 'delete')
      from pg_class where oid = to_regclass('fermata_votes')
      """;

  private static final String CREATE =
      """
      select pg_advisory_xact_lock(hashtext('fermata_votes'));
      create table if not exists fermata_votes (
        call text primary key,
        workflow text not null,
        confirmed boolean not null,
        at timestamptz not null default now())
      """;

  private static final String PREPARED_HERE =
      " from pg_prepared_xacts where database = current_database()";

  final Place place;
  private final Session session;
  private final JdbcTemplate db;

  /** Creates the table only if it is missing, since the user may lack the right to. */
  Votes(Connection connection) throws SQLException {
    connection.setAutoCommit(true);
    if (connection.getNetworkTimeout() == 0) {
      connection.setNetworkTimeout(Runnable::run, Session.SILENCE_MILLIS);
    }
    session = new Session(connection);
    db = session.db;
    var found = findPlace(db);
    if (found.isEmpty()) {
      db.execute(CREATE);
      found = findPlace(db);
    }
    place = found.get(0);
  }

  /** Its prepared transaction's. Their statements take no parameters, so it needs no quoting. */
  static String nameOf(ServiceCall call) {
    if (!call.id().matches("[\\w-]{1,64}")) {
      throw new CallRefusedException(400, "That is no Fermata-Call.");
    }
    var name = "fermata " + call.id() + " " + URLEncoder.encode(call.workflowId(), UTF_8);
    return name.substring(0, Math.min(name.length(), 199));
  }

  /** Adds a call's row in this connection's transaction. Returns false if it has one. */
  static boolean insert(
      JdbcTemplate db, Place place, String call, String workflow, boolean confirmed) {
    var sql =
        "insert into %s (call, workflow, confirmed) values (?, ?, ?) on conflict do nothing"
            .formatted(place.table);
    return db.update(sql, call, workflow, confirmed) == 1;
  }

  State stateOf(ServiceCall call) throws SQLException {
    return seenState(call) == State.UNKNOWN ? State.UNKNOWN : durably(() -> seenState(call));
  }

  /**
   * Confirms or releases a call, unless it has ended. A release fails while the call's prepare is
   * under way, and the node tries again.
   */
  State end(ServiceCall call, boolean confirm, Duration retention) throws SQLException {
    finish(confirm ? "commit" : "rollback", nameOf(call));
    return durably(
        () -> {
          if (!confirm) {
            insert(db, place, call.id(), call.workflowId(), false);
          }
          sweepAfter(call, retention);
          return seenState(call);
        });
  }

  boolean hasPreparedFor(Duration age) {
    var sql = "select 1" + PREPARED_HERE + " and prepared < now() - ?::interval limit 1";
    return !db.queryForList(sql, age.toString()).isEmpty();
  }

  private static List<Place> findPlace(JdbcTemplate db) {
    return db.query(
        FIND_PLACE,
        (row, number) ->
            new Place(row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)));
  }

  /** Looks in the order in which a call moves, so that it misses none that is moving. */
  private State seenState(ServiceCall call) {
    if (!ownersOf(nameOf(call)).isEmpty()) {
      return State.PREPARED;
    }
    var sql = "select confirmed from " + place.table + " where call = ?";
    var rows = db.queryForList(sql, Boolean.class, call.id());
    return rows.isEmpty() ? State.UNKNOWN : rows.contains(true) ? State.CONFIRMED : State.RELEASED;
  }

  private List<String> ownersOf(String name) {
    var sql = "select quote_ident(owner)" + PREPARED_HERE + " and gid = ?";
    return db.query(sql, (row, number) -> row.getString(1), name);
  }

  private State durably(Supplier<State> work) throws SQLException {
    State state;
    try {
      db.execute(
          "begin isolation level read committed; set local lock_timeout = 10; "
              + Session.DEMAND_DURABILITY);
      state = work.get();
      // A commit waits only if its transaction has written to the log, be it in vain.
      db.execute("savepoint barrier");
      insert(db, place, UUID.randomUUID().toString(), "", false);
      db.execute("rollback to barrier");
    } catch (RuntimeException e) {
      try {
        db.execute("rollback");
      } catch (RuntimeException also) {
        e.addSuppressed(also);
      }
      throw e;
    }
    session.end("commit");
    return state;
  }

  /** Another role owns the transaction if the application's user has changed since its prepare. */
  private void finish(String verb, String name) throws SQLException {
    var sql = verb + " prepared '" + name + "'";
    try {
      session.end(sql);
    } catch (SQLException e) {
      if (INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
        for (var owner : ownersOf(name)) {
          endAs(owner, sql);
        }
      } else if (!UNDEFINED_OBJECT.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private void endAs(String quotedRole, String sql) throws SQLException {
    db.execute("set role " + quotedRole);
    try {
      session.end(sql);
    } finally {
      db.queryForList("select set_config('role', ?, false)", place.owner);
    }
  }

  /**
   * Deletes the old ones among a few rows. Calls have random ids, so those after an ending's own
   * are a fair sample. That keeps pace with any load, and needs no index of times and no thread.
   */
  private void sweepAfter(ServiceCall call, Duration retention) {
    if (place.mayDelete) {
      var sql =
          """
          delete from %1$s where at < now() - ?::interval
            and call = any (array(select call from %1$s where call > ? order by call limit %2$s))
          """
              .formatted(place.table, ROWS_SWEPT_BY_AN_ENDING);
      db.update(sql, retention.toString(), call.id());
    }
  }
}
