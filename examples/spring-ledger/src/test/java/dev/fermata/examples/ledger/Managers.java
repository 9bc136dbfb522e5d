package dev.fermata.examples.ledger;

import dev.fermata.examples.ledger.Sales.Debit;
import dev.fermata.spring.FermataParticipant;
import dev.fermata.spring.FermataService;
import java.util.Objects;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Primary;
import org.springframework.context.annotation.Profile;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.support.TransactionTemplate;

/** An application with a customized transaction manager, and one for a second source. */
@Profile("managers")
@FermataService(name = "ledger")
class Managers {
  static class OfficeManager extends DataSourceTransactionManager {
    private static final long serialVersionUID = 1;
    private final String home;

    OfficeManager(DataSource source, String home) {
      super(source);
      this.home = home;
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {
      super.doBegin(transaction, definition);
      var office =
          definition instanceof TransactionAttribute it && !it.getLabels().isEmpty()
              ? it.getLabels().iterator().next()
              : Objects.requireNonNullElse(Branches.OFFICE.get(), home);
      new JdbcTemplate(obtainDataSource())
          .queryForList("select set_config('app.office', ?, true)", office);
      if (office.equals("teller")) {
        new JdbcTemplate(obtainDataSource()).execute("set local role teller");
      }
    }
  }

  @Bean
  @Primary
  static OfficeManager office(DataSource source) {
    var manager = new OfficeManager(source, "north");
    manager.setDefaultTimeout(10);
    manager.addListener(
        new TransactionExecutionListener() {
          @Override
          public void afterBegin(TransactionExecution transaction, Throwable failure) {
            new JdbcTemplate(source).execute("set local app.clerk = ann");
            if (transaction.isReadOnly()) {
              transaction.setRollbackOnly();
            }
          }
        });
    return manager;
  }

  @Bean
  static OfficeManager southern(DataSource source) {
    return new OfficeManager(source, "south");
  }

  @Bean
  static DataSourceTransactionManager billing(DataSource source) {
    return new DataSourceTransactionManager(new DelegatingDataSource(source));
  }

  private final JdbcTemplate db;
  private final DataSourceTransactionManager billing;

  Managers(JdbcTemplate db, @Qualifier("billing") DataSourceTransactionManager billing) {
    this.db = db;
    this.billing = billing;
  }

  /** It notes the setting that its account names. */
  @FermataParticipant
  void customized(Debit debit) {
    var sql = "select current_setting('app.' || ?)";
    note(db.queryForObject(sql, String.class, debit.account()), debit);
  }

  @FermataParticipant
  @Transactional("southern")
  void named(Debit debit) {
    note(db.queryForObject("show app.office", String.class), debit);
  }

  @FermataParticipant
  @Transactional(label = "west")
  void labelled(Debit debit) {
    named(debit);
  }

  @FermataParticipant
  @Transactional(label = "${ledger.office:central}")
  void configured(Debit debit) {
    named(debit);
  }

  @FermataParticipant
  @Transactional(label = "teller")
  void confined(Debit debit) {
    note(db.queryForObject("select current_user", String.class), debit);
  }

  @FermataParticipant
  void dawdling(Debit debit) throws InterruptedException {
    Thread.sleep(10_100);
  }

  @FermataParticipant
  void abroad(Debit debit) {
    var other = new JdbcTemplate(Objects.requireNonNull(billing.getDataSource()));
    var template = new TransactionTemplate(billing);
    template.setIsolationLevel(TransactionDefinition.ISOLATION_REPEATABLE_READ);
    note(
        template.execute(
            status -> other.queryForObject("show transaction_isolation", String.class)),
        debit);
  }

  private void note(String text, Debit debit) {
    db.update("insert into entries values (?, ?, 0)", text, debit.account());
  }
}
