package dev.fermata.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DataSourceUtils;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * PostgreSQL's side of a two-phase commit. It keeps nothing in memory, so any instance of the
 * application can serve any step, any number of times.
 *
 * <p>Invariant: a call's work commits only together with its row in {@code fermata_votes}, which
 * says that it is confirmed. A release commits a row that says otherwise. So the primary key lets
 * only one of them happen, and that once.
 */
final class PreparedTransactions {
  /** Waiting prepares must leave threads of the web server for the confirms that they wait for. */
  private static final int MAX_WAITING = 100;

  private static final String UNDEFINED_OBJECT = "42704";
  private static final Set<String> ENDS_A_TRANSACTION =
      Set.of("commit/0", "rollback/0", "setAutoCommit/1");

  private final DataSource source;
  private final JdbcTemplate db;
  private final TransactionTemplate transactions;
  private final long lockMillis;

  /** And they must leave connections of the pool. */
  private final Semaphore preparing;

  private volatile boolean hasTable;

  PreparedTransactions(DataSource source, FermataProperties.Participants settings) {
    if (settings.lockTimeout().toMillis() < 1 || settings.maxConcurrent() < 1) {
      throw new IllegalArgumentException(
          "The settings under fermata.participants must be positive.");
    }
    this.source = source;
    db = new JdbcTemplate(source);
    var manager = new DataSourceTransactionManager(source);
    // Listeners would take a prepare for a commit.
    manager.setTransactionSynchronization(DataSourceTransactionManager.SYNCHRONIZATION_NEVER);
    transactions = new TransactionTemplate(manager);
    lockMillis = settings.lockTimeout().toMillis();
    preparing = new Semaphore(settings.maxConcurrent(), true);
  }

  void prepare(ServiceCall call, Consumer<Connection> work) {
    var name = nameOf(call);
    awaitTurn();
    try {
      requireTable();
      transactions.executeWithoutResult(
          status -> {
            if (!isPrepared(name) && record(call, true)) {
              work.accept(lent(DataSourceUtils.getConnection(source)));
              // PREPARE silently rolls back a transaction that has failed, where this query throws.
              if (status.isRollbackOnly() || !isRecorded(call, true)) {
                throw new IllegalStateException("The method has rolled its transaction back.");
              }
              db.execute("prepare transaction '" + name + "'");
            }
          });
    } catch (RuntimeException e) {
      throw explained(e);
    } finally {
      preparing.release();
    }
  }

  void confirm(ServiceCall call) {
    requireTable();
    if (!finish("commit", call) && !isRecorded(call, true)) {
      throw new CallRefusedException(409, "It has been released, or the database has lost it.");
    }
  }

  /** If a prepare gets in between the two steps, the second times out, and the node tries again. */
  void release(ServiceCall call) {
    try {
      requireTable();
      finish("rollback", call);
      transactions.executeWithoutResult(status -> record(call, false));
    } catch (RuntimeException e) {
      throw explained(e);
    }
  }

  /** Returns false if the call has this row already, and throws if it has the other. */
  private boolean record(ServiceCall call, boolean confirmed) {
    db.execute("set local lock_timeout = " + lockMillis);
    var insert =
        "insert into fermata_votes (call, workflow, confirmed) values (?, ?, ?) on conflict do nothing";
    boolean isNew = db.update(insert, call.id(), call.workflowId(), confirmed) == 1;
    if (!isNew && !isRecorded(call, confirmed)) {
      throw confirmed
          ? new CallRefusedException(410, "It has been released.")
          : new CallRefusedException(409, "It has been confirmed.");
    }
    return isNew;
  }

  private boolean isRecorded(ServiceCall call, boolean confirmed) {
    return finds(
        "select 1 from fermata_votes where call = ? and confirmed = ?", call.id(), confirmed);
  }

  private boolean isPrepared(String name) {
    return finds(
        "select 1 from pg_prepared_xacts where gid = ? and database = current_database()", name);
  }

  private boolean finds(String query, Object... parameters) {
    return !db.queryForList(query, parameters).isEmpty();
  }

  /** Returns false if the call has no prepared transaction. */
  private boolean finish(String verb, ServiceCall call) {
    try (var connection = source.getConnection();
        var statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      statement.execute(verb + " prepared '" + nameOf(call) + "'");
      return true;
    } catch (SQLException e) {
      if (UNDEFINED_OBJECT.equals(e.getSQLState())) {
        return false;
      }
      throw new IllegalStateException("Cannot " + verb + " " + nameOf(call), e);
    }
  }

  /**
   * The database may be down when the application starts, and its user may lack the right to
   * create.
   */
  private void requireTable() {
    if (!hasTable && finds("select 1 where to_regclass('fermata_votes') is null")) {
      transactions.executeWithoutResult(
          status ->
              db.execute(
                  """
              select pg_advisory_xact_lock(hashtext('fermata_votes'));
              create table if not exists fermata_votes (
                call text primary key,
                workflow text not null,
                confirmed boolean not null,
                at timestamptz not null default now())
              """));
    }
    hasTable = true;
  }

  private void awaitTurn() {
    try {
      if (preparing.getQueueLength() < MAX_WAITING
          && preparing.tryAcquire(lockMillis, TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new CallRefusedException(503, "Too many are preparing. See fermata.participants.");
  }

  /** These statements take no parameters, so the name has nothing that needs quoting. */
  private static String nameOf(ServiceCall call) {
    if (!call.id().matches("[\\w-]{1,64}")) {
      throw new CallRefusedException(400, "That is no Fermata-Call.");
    }
    var name = "fermata " + call.id() + " " + URLEncoder.encode(call.workflowId(), UTF_8);
    return name.substring(0, Math.min(name.length(), 199));
  }

  /** The database's own message could hold data that does not belong in a workflow's journal. */
  private static RuntimeException explained(RuntimeException thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      var state = cause instanceof SQLException sql ? Objects.toString(sql.getSQLState(), "") : "";
      if (state.startsWith("23")) {
        return new CallRefusedException(422, "It violates a constraint (SQLSTATE " + state + ").");
      } else if (state.startsWith("40") || state.equals("55P03")) {
        return new CallRefusedException(503, "Its rows are busy (SQLSTATE " + state + ").");
      }
    }
    return thrown;
  }

  /** The connection as a method gets it: it can be neither committed nor closed. */
  private static Connection lent(Connection real) {
    return (Connection)
        Proxy.newProxyInstance(
            PreparedTransactions.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> {
              if (ENDS_A_TRANSACTION.contains(
                  method.getName() + "/" + method.getParameterCount())) {
                throw new SQLException("Only its workflow ends this transaction. Throw to say no.");
              }
              try {
                return method.getName().equals("close") ? null : method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }
}
