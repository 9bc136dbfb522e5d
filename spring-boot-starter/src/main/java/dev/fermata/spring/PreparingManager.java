package dev.fermata.spring;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DataSourceUtils;
import org.springframework.jdbc.datasource.JdbcTransactionObjectSupport;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.interceptor.DelegatingTransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ReflectionUtils;

/**
 * Runs one attempt at a prepare, as a Spring transaction whose commit is {@code PREPARE
 * TRANSACTION}. So Spring itself applies what the method declares, and the settings of the
 * application's manager.
 */
final class PreparingManager extends DataSourceTransactionManager {
  private static final long serialVersionUID = 1;
  private static final Set<String> ENDS_A_TRANSACTION =
      Set.of("commit/0", "rollback/0", "setAutoCommit/1");
  private static final String SET_ROLE = "select set_config('role', ?, true)";
  private static final String NOT_YOURS_TO_END =
      "Only its workflow ends this transaction. Throw to say no.";

  /**
   * A commit must read such a cursor, and so fails with this text, however the method has got at
   * its connection. Closing the cursor fails if the transaction has failed or was rolled back,
   * where a PREPARE would silently succeed.
   */
  private static final String GUARD =
      "declare fermata_guard cursor with hold for select current_setting('"
          + NOT_YOURS_TO_END
          + "')";

  private final DataSourceTransactionManager applications;
  private final transient TransactionAttribute declared;
  private final transient ServiceCall call;
  private final transient Votes.Place place;
  private boolean isPrepared;

  PreparingManager(Declarations.Wanted wanted, ServiceCall call, Votes.Place place) {
    super(requireNonNull(wanted.manager().getDataSource()));
    this.applications = wanted.manager();
    this.declared = wanted.definition();
    this.call = call;
    this.place = place;
    setRollbackOnCommitFailure(true);
    setDefaultTimeout(applications.getDefaultTimeout());
    setTransactionExecutionListeners(applications.getTransactionExecutionListeners());
  }

  /** Returns only if the transaction is prepared. */
  void prepare(Duration lockTimeout, Consumer<Connection> method) {
    var template = new TransactionTemplate(this, declared);
    template.executeWithoutResult(
        status -> {
          var connection = DataSourceUtils.getConnection(obtainDataSource());
          begin(new Session(connection), lockTimeout);
          method.accept(lent(connection));
        });
    if (!isPrepared) {
      throw Declarations.refusal("was rolled back without an exception. Throw to say no");
    }
  }

  /** The template's copy of the definition lacks its labels. */
  @Override
  protected void doBegin(Object transaction, TransactionDefinition copy) {
    var writable =
        new DelegatingTransactionAttribute(declared) {
          private static final long serialVersionUID = 1;

          @Override
          public boolean isReadOnly() {
            return false; // Until the vote's row is written.
          }
        };
    delegate("doBegin", transaction, writable);
    var begun = ((JdbcTransactionObjectSupport) transaction).getConnectionHolder();
    bind(
        transaction, new ParticipantTransaction(begun.getConnection(), determineTimeout(declared)));
  }

  @Override
  protected void prepareForCommit(DefaultTransactionStatus status) {
    delegate("prepareForCommit", status);
  }

  @Override
  protected void doRollback(DefaultTransactionStatus status) {
    delegate("doRollback", status);
  }

  @Override
  protected void doCleanupAfterCompletion(Object transaction) {
    var ended = ((JdbcTransactionObjectSupport) transaction).getConnectionHolder();
    bind(transaction, new ConnectionHolder(ended.getConnection()));
    delegate("doCleanupAfterCompletion", transaction);
  }

  private void bind(Object transaction, ConnectionHolder holder) {
    ((JdbcTransactionObjectSupport) transaction).setConnectionHolder(holder);
    TransactionSynchronizationManager.unbindResource(obtainDataSource());
    TransactionSynchronizationManager.bindResource(obtainDataSource(), holder);
  }

  /** Leaves a protected step to the application's manager, which may override it. */
  private void delegate(String step, Object... arguments) {
    var method =
        requireNonNull(
            ReflectionUtils.findMethod(
                AbstractPlatformTransactionManager.class, step, (Class<?>[]) null));
    method.setAccessible(true);
    ReflectionUtils.invokeMethod(method, applications, arguments);
  }

  private void begin(Session session, Duration lockTimeout) {
    var db = session.db;
    db.execute("set transaction read write; set local lock_timeout = " + lockTimeout.toMillis());
    // The manager may have set a role that has no right to the starter's table.
    var role = db.queryForObject("select current_setting('role')", String.class);
    db.queryForList(SET_ROLE, place.owner());
    var identity = "select current_database() || ' ' || to_regclass(?)::oid";
    if (!place.identity().equals(db.queryForObject(identity, String.class, place.table()))) {
      throw Declarations.refusal("runs in another database than its confirm would");
    }
    db.execute(GUARD);
    if (!Votes.insert(db, place, call.id(), call.workflowId(), true)) {
      throw new BusyException("Another attempt has just ended it.");
    }
    db.queryForList(SET_ROLE, requireNonNull(role));
    if (declared.isReadOnly()) {
      db.execute("set transaction read only");
    }
  }

  @Override
  protected void doCommit(DefaultTransactionStatus status) {
    requireNonNull(ParticipantTransaction.seenBy(this)).repeatRefusal();
    Declarations.refuseHooks();
    if (call.isDeferred()) {
      throw Declarations.refusal("calls answerLater, but its return is its yes");
    }
    var connection = DataSourceUtils.getConnection(obtainDataSource());
    var session = new Session(connection);
    try (var checks = connection.createStatement()) {
      DataSourceUtils.applyTransactionTimeout(checks, obtainDataSource());
      // Deferred triggers still run under the method's role.
      checks.execute("close fermata_guard; set constraints all immediate");
      session.db.execute("set local session authorization default; " + Session.DEMAND_DURABILITY);
      session.db.queryForList(SET_ROLE, place.owner());
      session.end("prepare transaction '" + Votes.nameOf(call) + "'");
      connection.commit(); // Nothing is left to commit, but a pool cannot know that.
      isPrepared = true;
    } catch (SQLException e) {
      throw translateException("PREPARE TRANSACTION", e);
    }
  }

  /** The connection as a method gets it: it can be neither committed nor closed. */
  private static Connection lent(Connection real) {
    return (Connection)
        Proxy.newProxyInstance(
            PreparingManager.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> {
              if (ENDS_A_TRANSACTION.contains(
                  method.getName() + "/" + method.getParameterCount())) {
                throw new SQLException(NOT_YOURS_TO_END);
              }
              try {
                return method.getName().equals("close") ? null : method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            });
  }
}
