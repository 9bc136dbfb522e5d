package dev.fermata.spring;

import static org.springframework.transaction.TransactionDefinition.ISOLATION_DEFAULT;
import static org.springframework.transaction.TransactionDefinition.TIMEOUT_DEFAULT;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * A participant's transaction, as Spring binds it to the thread. Spring ignores what code declares
 * when it joins a transaction. This one obeys that, or gives no yes.
 *
 * <p>Invariant: nothing joins it but through {@link #admit}.
 */
final class ParticipantTransaction extends ConnectionHolder {
  private @Nullable CallRefusedException refusal;

  ParticipantTransaction(Connection begun, int timeoutSeconds) {
    super(begun, true);
    setSynchronizedWithTransaction(true);
    endWithin(timeoutSeconds);
  }

  /** The one that this manager would join on this thread, if any. */
  static @Nullable ParticipantTransaction seenBy(DataSourceTransactionManager manager) {
    var source = manager.getDataSource();
    return source != null
            && TransactionSynchronizationManager.getResource(source)
                instanceof ParticipantTransaction it
        ? it
        : null;
  }

  /** Lets code join, unless it would get less isolation than it declares. */
  void admit(TransactionDefinition declared) {
    if (declared.getIsolationLevel() != ISOLATION_DEFAULT
        && declared.getIsolationLevel() > isolation()) {
      throw refuse(
          "calls %s, which declares a stricter isolation. Declare that on the participant too"
              .formatted(Objects.requireNonNullElse(declared.getName(), "a transaction")));
    }
    endWithin(declared.getTimeout());
  }

  private void endWithin(int seconds) {
    if (seconds != TIMEOUT_DEFAULT && (!hasTimeout() || seconds < getTimeToLiveInSeconds())) {
      setTimeoutInSeconds(seconds);
    }
  }

  /** The method may have caught a refusal, and gone on. */
  void repeatRefusal() {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Each manager asks this before it joins, unless the {@link JoinWatcher} answers for it. */
  @Override
  protected boolean isTransactionActive() {
    throw refuse(
        "uses a transaction manager that is no bean, or whose class is final. Use the application's");
  }

  private CallRefusedException refuse(String problem) {
    refusal = Declarations.refusal(problem);
    return refusal;
  }

  private int isolation() {
    try {
      return getConnection().getTransactionIsolation();
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot read the transaction's isolation.", e);
    }
  }
}
