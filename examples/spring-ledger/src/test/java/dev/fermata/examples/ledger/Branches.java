package dev.fermata.examples.ledger;

import dev.fermata.examples.ledger.Sales.Debit;
import dev.fermata.spring.FermataParticipant;
import dev.fermata.spring.FermataService;
import java.sql.Connection;
import java.util.Objects;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.NameMatchMethodPointcutAdvisor;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.context.annotation.Profile;
import org.springframework.context.annotation.Role;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;

/** Participants behind an interface, and behind advice that chooses their office. */
@Profile("managers")
@Configuration(proxyBeanMethods = false)
class Branches {
  static final ThreadLocal<String> OFFICE = new ThreadLocal<>();

  @FermataService(name = "ledger")
  interface Books {
    @FermataParticipant
    void hidden(Debit debit);

    @FermataParticipant
    void hiddenAlone(Debit debit);

    @FermataParticipant
    void advised(Debit debit, Connection connection);

    @FermataParticipant
    void advisedPlainly(Debit debit);
  }

  static class Branch implements Books {
    private final JdbcTemplate db;

    Branch(JdbcTemplate db) {
      this.db = db;
    }

    @Override
    @Transactional("southern")
    public void hidden(Debit debit) {
      db.update(
          "insert into entries values (current_setting('app.office'), ?, 1)", debit.account());
    }

    @Override
    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void hiddenAlone(Debit debit) {
      hidden(debit);
    }

    @Override
    @Transactional
    public void advised(Debit debit, Connection connection) {
      Objects.requireNonNull(connection);
      hidden(debit);
    }

    @Override
    public void advisedPlainly(Debit debit) {
      hidden(debit);
      if (debit.account().equals("swallowed")) {
        throw new ArithmeticException();
      }
    }
  }

  /** Lazy, since its advice would otherwise stop the application's start. */
  @Bean
  @Lazy
  Books books(JdbcTemplate db) {
    return new Branch(db);
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static Advisor eastern() {
    MethodInterceptor advice =
        invocation -> {
          OFFICE.set("east");
          try {
            return invocation.proceed();
          } catch (ArithmeticException swallowed) {
            return null;
          } finally {
            OFFICE.remove();
          }
        };
    var advisor = new NameMatchMethodPointcutAdvisor(advice);
    advisor.setMappedName("advised*");
    advisor.setOrder(0);
    return advisor;
  }
}
