package dev.fermata.spring;

import dev.fermata.spring.Operations.Handler;
import dev.fermata.spring.Votes.State;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.MethodClassKey;
import org.springframework.transaction.TransactionSystemException;

/**
 * PostgreSQL's side of a two-phase commit. It keeps nothing in memory, so any instance of the
 * application can serve any step, any number of times.
 *
 * <p>Invariant: a call's work commits only together with its row in {@code fermata_votes}, which
 * says that it is confirmed. A release commits a row that says otherwise. So the primary key lets
 * only one of them happen, and that once.
 *
 * <p>Invariant: once a call is prepared, no step of it needs a turn or the application's pool.
 */
final class PreparedTransactions {
  /** Each prepare that waits for its turn has a thread. The rest of a crowd waits at the nodes. */
  static final int MAX_WAITING = 100;

  /** A serialization failure, a deadlock and a lock's timeout. */
  private static final Set<String> CONTENTION = Set.of("40001", "40P01", "55P03");

  /** Also says that all of {@code max_prepared_transactions} are in use. */
  private static final String OUT_OF_MEMORY = "53200";

  /** A transaction that has been prepared for a vote's whole timeout is not just ahead in line. */
  private static final Duration STUCK = Duration.ofSeconds(30);

  private record Found(State state, Votes.Place place) {}

  /** A crowd of prepares gets only half of the reserved connections. */
  private final Semaphore asking = new Semaphore(ReservedConnections.POOL_SIZE / 2, true);

  private final DataSource source;
  private final ReservedConnections reserved;
  private final FermataProperties.Participants settings;
  private final ListableBeanFactory beans;
  private final Map<MethodClassKey, Declarations.Wanted> declared = new ConcurrentHashMap<>();

  /** Prepares that wait for one row must leave connections for the rest of the application. */
  private final Semaphore preparing;

  PreparedTransactions(
      List<Handler> participants,
      DataSource source,
      FermataProperties.Participants settings,
      ListableBeanFactory beans) {
    if (settings.lockTimeout().toMillis() < 1 || settings.maxConcurrent() < 1) {
      throw new IllegalArgumentException(
          "The settings under fermata.participants must be positive.");
    } else if (settings.retention().toDays() < 1) {
      throw new IllegalArgumentException("fermata.participants.retention must be at least 1d.");
    }
    this.source = source;
    this.beans = beans;
    participants.forEach(this::declarationsOf);
    this.settings = settings;
    preparing = new Semaphore(settings.maxConcurrent(), true);
    reserved = ReservedConnections.beside(source, beans);
  }

  void prepare(Handler participant, Object request, ServiceCall call) {
    var found = forPrepare(votes -> new Found(votes.stateOf(call), votes.place));
    if (found.state == State.RELEASED) {
      throw new CallRefusedException(410, "It has been released.");
    } else if (found.state != State.UNKNOWN) {
      return;
    }
    if (preparing.getQueueLength() >= MAX_WAITING || !acquire(preparing, settings.lockTimeout())) {
      throw new BusyException("Others are preparing.");
    }
    try {
      var bean = participant.bean().get();
      var problem = AdviceCheck.problemOf(participant.on(bean));
      if (problem.isPresent()) {
        throw Declarations.refusal(problem.get());
      }
      var actual = participant.on(bean instanceof ScopedObject it ? it.getTargetObject() : bean);
      var manager = new PreparingManager(declarationsOf(actual), call, found.place);
      manager.prepare(
          settings.lockTimeout(), connection -> actual.invoke(request, call, connection));
    } catch (RuntimeException e) {
      throw explained(e);
    } finally {
      preparing.release();
    }
  }

  void confirm(ServiceCall call) {
    end(call, State.CONFIRMED);
  }

  void release(ServiceCall call) {
    end(call, State.RELEASED);
  }

  void close() {
    reserved.onClose().run();
  }

  private Declarations.Wanted declarationsOf(Handler participant) {
    return declared.computeIfAbsent(
        new MethodClassKey(participant.method(), participant.type()),
        key -> Declarations.of(participant, source, beans));
  }

  private void end(ServiceCall call, State wanted) {
    var state =
        withVotes(votes -> votes.end(call, wanted == State.CONFIRMED, settings.retention()));
    if (state != wanted) {
      throw switch (state) {
        case PREPARED -> new CallRefusedException(503, "It has only just been prepared.");
        case CONFIRMED -> new CallRefusedException(409, "It has been confirmed.");
        case RELEASED -> new CallRefusedException(409, "It has been released.");
        case UNKNOWN ->
            new CallRefusedException(
                409,
                "The database has lost it, or it ended before fermata.participants.retention.");
      };
    }
  }

  private interface Question<T> {
    T ask(Votes votes) throws SQLException;
  }

  private <T> T withVotes(Question<T> question) {
    try (var connection = reserved.open()) {
      return question.ask(new Votes(connection));
    } catch (SQLException e) {
      throw new IllegalStateException("The database has failed.", e);
    } catch (RuntimeException e) {
      throw CONTENTION.contains(sqlStateOf(e))
          ? new BusyException("Another step of it is under way.")
          : e;
    }
  }

  private <T> T forPrepare(Question<T> question) {
    if (!acquire(asking, Duration.ofSeconds(Session.PATIENCE_SECONDS))) {
      throw new CallRefusedException(503, "The database does not answer.");
    }
    try {
      return withVotes(question);
    } finally {
      asking.release();
    }
  }

  private static boolean acquire(Semaphore permits, Duration patience) {
    try {
      return permits.tryAcquire(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /**
   * The database's own message could hold data that does not belong in a workflow's journal.
   *
   * <p>A workflow waits for as long as it hears "busy", so that must not be said in a deadlock. One
   * that PostgreSQL cannot see leads through a prepared transaction, which then grows old.
   */
  private RuntimeException explained(RuntimeException thrown) {
    var state = sqlStateOf(thrown);
    if (state.startsWith("23")) {
      return new CallRefusedException(422, "It violates a constraint (SQLSTATE " + state + ").");
    } else if (!CONTENTION.contains(state) && !isOutOfSlots(thrown)) {
      return thrown;
    }
    var problem = "The database is busy (SQLSTATE " + state + ")";
    return forPrepare(votes -> votes.hasPreparedFor(STUCK))
        ? new CallRefusedException(503, problem + ", and pg_prepared_xacts has an old transaction.")
        : new BusyException(problem + ".");
  }

  private static boolean isOutOfSlots(RuntimeException thrown) {
    return thrown instanceof TransactionSystemException && sqlStateOf(thrown).equals(OUT_OF_MEMORY);
  }

  private static String sqlStateOf(Throwable thrown) {
    for (var cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof SQLException sql && sql.getSQLState() != null) {
        return sql.getSQLState();
      }
    }
    return "";
  }
}
