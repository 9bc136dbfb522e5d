package dev.fermata.spring;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.interceptor.SimpleTraceInterceptor;
import org.springframework.aop.support.NameMatchMethodPointcutAdvisor;
import org.springframework.aop.target.HotSwappableTargetSource;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.server.WebServerFactory;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Scope;
import org.springframework.context.annotation.ScopedProxyMode;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.resilience.annotation.Retryable;
import org.springframework.scheduling.annotation.Async;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.transaction.support.DefaultTransactionStatus;

/** A participant that declares what a prepared transaction cannot give stops the start. */
class DeclarationsTest {
  record Debit() {}

  @EnableAutoConfiguration
  static class Application {
    @Bean
    DataSource source() {
      return new DriverManagerDataSource("jdbc:none");
    }

    @Bean(defaultCandidate = false)
    DataSourceTransactionManager other() {
      return new DataSourceTransactionManager(new DriverManagerDataSource("jdbc:other"));
    }
  }

  @FermataService(name = "ledger")
  static class Elsewhere {
    @FermataParticipant
    @Async
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  @Async
  static class AllElsewhere {
    @FermataParticipant
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  static class Twice {
    @FermataParticipant
    @Retryable
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  static class Apart {
    @FermataParticipant
    @Transactional(propagation = Propagation.REQUIRES_NEW)
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  static class Outside {
    @FermataParticipant
    @Transactional(propagation = Propagation.NOT_SUPPORTED)
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  static class Stubborn {
    @FermataParticipant
    @Transactional(noRollbackFor = Exception.class)
    void debit(Debit debit) {}
  }

  @FermataService(name = "ledger")
  static class Foreign {
    @FermataParticipant
    @Transactional("other")
    void debit(Debit debit) {}
  }

  /** A participant that a post-processor puts behind a proxy. */
  abstract static class Proxied {
    @FermataParticipant
    @Transactional
    void debit(Debit debit) {}

    static BeanPostProcessor wrapping(Consumer<ProxyFactory> setUp) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (!(bean instanceof Proxied)) {
            return bean;
          }
          var proxy = new ProxyFactory(bean);
          proxy.setProxyTargetClass(true);
          setUp.accept(proxy);
          return proxy.getProxy();
        }
      };
    }
  }

  @FermataService(name = "ledger")
  static class Traced extends Proxied {
    @Bean
    static BeanPostProcessor proxy() {
      return wrapping(it -> it.addAdvice(new SimpleTraceInterceptor()));
    }
  }

  @FermataService(name = "ledger")
  static class Opaque extends Proxied {
    @Bean
    static BeanPostProcessor proxy() {
      return wrapping(
          it -> {
            it.setOpaque(true);
            it.addAdvice(new SimpleTraceInterceptor());
          });
    }
  }

  @FermataService(name = "ledger")
  static class Swappable extends Proxied {
    @Bean
    static BeanPostProcessor proxy() {
      return wrapping(it -> it.setTargetSource(new HotSwappableTargetSource(new Swappable())));
    }
  }

  @FermataService(name = "ledger")
  static class ApartByName extends Proxied {
    @Bean
    static BeanPostProcessor proxy() {
      var rules = new Properties();
      rules.setProperty("debit", "PROPAGATION_REQUIRES_NEW");
      var advice = new TransactionInterceptor();
      advice.setTransactionAttributes(rules);
      return wrapping(it -> it.addAdvice(advice));
    }
  }

  @FermataService(name = "ledger")
  static class TracedElsewhere extends Proxied {
    @Bean
    static BeanPostProcessor proxy() {
      var advisor = new NameMatchMethodPointcutAdvisor(new SimpleTraceInterceptor());
      advisor.setMappedName("quote");
      return wrapping(it -> it.addAdvisor(advisor));
    }

    @FermataOperation
    void quote(Debit debit) {}
  }

  @Test
  void otherMethodsOfTheBeanMayHaveAdvice() {
    assertThatNoException().isThrownBy(() -> start(Application.class, TracedElsewhere.class));
  }

  @FermataService(name = "ledger")
  @Scope(value = "prototype", proxyMode = ScopedProxyMode.TARGET_CLASS)
  static class Scoped extends Proxied {}

  @Test
  void aBeanMayBeScoped() {
    assertThatNoException().isThrownBy(() -> start(Application.class, Scoped.class));
  }

  static Stream<Arguments> advised() {
    return Stream.of(
        Arguments.of(Traced.class, "SimpleTraceInterceptor"),
        Arguments.of(Opaque.class, "SimpleTraceInterceptor"),
        Arguments.of(Swappable.class, "hides its advice or its target"),
        Arguments.of(ApartByName.class, "TransactionInterceptor"));
  }

  @ParameterizedTest
  @MethodSource("advised")
  void adviceIsNamed(Class<?> bean, String problem) {
    assertThatThrownBy(() -> start(Application.class, bean))
        .hasMessageContainingAll(bean.getSimpleName() + ".debit", problem);
  }

  static Stream<Arguments> mistakes() {
    return Stream.of(
        Arguments.of(Elsewhere.class, "@Async"),
        Arguments.of(AllElsewhere.class, "@Async"),
        Arguments.of(Twice.class, "@Retryable"),
        Arguments.of(Apart.class, "propagation"),
        Arguments.of(Outside.class, "propagation"),
        Arguments.of(Stubborn.class, "noRollbackFor"),
        Arguments.of(Foreign.class, "primary DataSource"));
  }

  @ParameterizedTest
  @MethodSource("mistakes")
  void theMistakeIsNamed(Class<?> bean, String advice) {
    assertThatThrownBy(() -> start(Application.class, bean))
        .rootCause()
        .hasMessageContainingAll(bean.getSimpleName() + ".debit", advice);
  }

  @FermataService(name = "ledger")
  static class Announced {
    static class Announcer extends DataSourceTransactionManager {
      private static final long serialVersionUID = 1;

      @Override
      protected void doCommit(DefaultTransactionStatus status) {
        super.doCommit(status);
        logger.info("committed");
      }
    }

    @Bean
    static Announcer manager(DataSource source) {
      var manager = new Announcer();
      manager.setDataSource(source);
      return manager;
    }

    @FermataParticipant
    void debit(Debit debit) {}
  }

  @Test
  void aManagerWithACommitOfItsOwnIsRefused() {
    assertThatThrownBy(() -> start(Application.class, Announced.class))
        .rootCause()
        .hasMessageContaining("Announcer.doCommit");
  }

  @Test
  void aServerWhoseThreadsCannotBeKeptForEndingsIsRefused() {
    try (var beans = new AnnotationConfigApplicationContext(Apart.class)) {
      var check =
          new FermataAutoConfiguration.Services().fermataThreadCheck(beans, beans.getEnvironment());

      assertThatThrownBy(() -> check.customize(new WebServerFactory() {}))
          .hasMessageContaining("needs Tomcat");
    }
  }

  private static void start(Class<?>... beans) {
    new SpringApplicationBuilder(beans)
        .properties("server.port=0", "server.address=127.0.0.1", "spring.sql.init.mode=never")
        .properties("spring.main.banner-mode=off", "logging.level.root=off")
        .properties("fermata.services.allow-unauthenticated=true")
        .run()
        .close();
  }
}
