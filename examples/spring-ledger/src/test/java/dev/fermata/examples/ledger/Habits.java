package dev.fermata.examples.ledger;

import dev.fermata.examples.ledger.Sales.Debit;
import dev.fermata.spring.FermataParticipant;
import dev.fermata.spring.FermataService;
import dev.fermata.spring.ServiceCall;
import java.util.List;
import java.util.Objects;
import javax.sql.DataSource;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.stereotype.Component;
import org.springframework.transaction.annotation.Isolation;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Participants that use what applications commonly do of Spring and PostgreSQL. */
@FermataService(name = "ledger")
class Habits {
  private static final String NOTE_ISOLATION =
      "insert into public.entries values (current_setting('transaction_isolation'), ?, 0)";

  @Component
  static class Clerk {
    @Transactional(isolation = Isolation.SERIALIZABLE)
    void check() {}

    @Transactional(timeout = 1)
    void hurry() {}

    @TransactionalEventListener
    void sendReceipt(Debit debit) {}
  }

  private final JdbcTemplate db;
  private final Clerk clerk;
  private final ApplicationEventPublisher events;
  private final DataSourceTransactionManager manager;

  Habits(
      JdbcTemplate db,
      Clerk clerk,
      ApplicationEventPublisher events,
      DataSourceTransactionManager manager) {
    this.manager = manager;
    this.db = db;
    this.clerk = clerk;
    this.events = events;
  }

  @FermataParticipant
  @Transactional(isolation = Isolation.SERIALIZABLE)
  void strict(Debit debit) {
    lax(debit);
  }

  @FermataParticipant
  @Transactional(propagation = Propagation.SUPPORTS)
  void supporting(Debit debit) {
    db.update(NOTE_ISOLATION, debit.account());
  }

  @FermataParticipant
  @Transactional(propagation = Propagation.MANDATORY)
  void demanding(Debit debit) {
    db.update(NOTE_ISOLATION, debit.account());
  }

  @FermataParticipant
  void lax(Debit debit) {
    clerk.check();
    db.update(NOTE_ISOLATION, debit.account());
  }

  @FermataParticipant
  @Transactional(isolation = Isolation.SERIALIZABLE)
  void matching(Debit debit) {
    templated(debit);
  }

  @FermataParticipant
  void templated(Debit debit) {
    serializable(manager, Propagation.REQUIRED)
        .executeWithoutResult(status -> db.update(NOTE_ISOLATION, debit.account()));
  }

  @FermataParticipant
  @Transactional(isolation = Isolation.SERIALIZABLE)
  void nesting(Debit debit) {
    nested(debit);
  }

  /** Of its three entries, only the second stays. */
  @FermataParticipant
  void nested(Debit debit) {
    for (boolean stays : List.of(false, true, false)) {
      serializable(manager, Propagation.NESTED)
          .executeWithoutResult(
              status -> {
                db.update(NOTE_ISOLATION, debit.account());
                if (!stays) {
                  status.setRollbackOnly();
                }
              });
    }
  }

  @FermataParticipant
  void homemade(Debit debit) {
    serializable(new DataSourceTransactionManager(source()), Propagation.REQUIRED)
        .executeWithoutResult(status -> db.update(NOTE_ISOLATION, debit.account()));
  }

  @FermataParticipant
  void deaf(Debit debit) {
    try {
      clerk.check();
    } catch (RuntimeException e) {
      db.update(NOTE_ISOLATION, debit.account());
    }
  }

  /** It notes the isolation of a transaction of its own. */
  @FermataParticipant
  void apart(Debit debit) {
    String isolation =
        serializable(manager, Propagation.REQUIRES_NEW)
            .execute(
                status -> {
                  clerk.check();
                  return db.queryForObject("show transaction_isolation", String.class);
                });
    db.update("insert into entries values (?, ?, 0)", isolation, debit.account());
  }

  @FermataParticipant
  void doomed(Debit debit) {
    db.update(NOTE_ISOLATION, debit.account());
    new TransactionTemplate(manager).executeWithoutResult(status -> status.setRollbackOnly());
  }

  @FermataParticipant
  void hurried(Debit debit) throws InterruptedException {
    clerk.hurry();
    slow(debit);
  }

  @FermataParticipant
  @Transactional(timeout = 1)
  void slow(Debit debit) throws InterruptedException {
    db.update(NOTE_ISOLATION, debit.account());
    Thread.sleep(1_100);
  }

  @FermataParticipant
  @Transactional(readOnly = true)
  void reading(Debit debit) {
    db.queryForList("select from accounts");
    if (debit.account().equals("reading")) {
      db.update(NOTE_ISOLATION, debit.account());
    }
  }

  @FermataParticipant
  void tenant(Debit debit) {
    db.execute("set local role teller; set local search_path to north");
    db.update(NOTE_ISOLATION, debit.account());
  }

  @FermataParticipant
  void hasty(Debit debit) {
    db.execute("set local synchronous_commit = off; set local client_min_messages = error");
    db.update(NOTE_ISOLATION, debit.account());
  }

  @FermataParticipant
  void flushing(Debit debit) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void beforeCommit(boolean readOnly) {
            db.update(NOTE_ISOLATION, debit.account());
          }
        });
  }

  @FermataParticipant
  @Transactional
  void hooked(Debit debit) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            clerk.sendReceipt(debit);
          }
        });
  }

  @FermataParticipant
  void publishing(Debit debit) {
    events.publishEvent(debit);
  }

  @FermataParticipant
  void deferring(Debit debit, ServiceCall call) {
    call.answerLater();
  }

  private DataSource source() {
    return Objects.requireNonNull(db.getDataSource());
  }

  private static TransactionTemplate serializable(
      DataSourceTransactionManager manager, Propagation propagation) {
    var template = new TransactionTemplate(manager);
    template.setIsolationLevel(Isolation.SERIALIZABLE.value());
    template.setPropagationBehavior(propagation.value());
    return template;
  }
}
