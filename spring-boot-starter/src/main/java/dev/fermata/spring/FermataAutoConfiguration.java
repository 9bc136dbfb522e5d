package dev.fermata.spring;

import dev.fermata.client.AsyncClient;
import dev.fermata.client.Client;
import dev.fermata.client.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.catalina.Valve;
import org.slf4j.LoggerFactory;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.web.server.WebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.boot.web.servlet.ServletRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Makes the client's beans, and the servlet or the workers for an application that has services.
 */
@AutoConfiguration
@EnableConfigurationProperties(FermataProperties.class)
public final class FermataAutoConfiguration {
  private static final String PULLS = "fermata.pull.enabled";
  private static final String ADD_VALVES = "addEngineValves";
  private static final int FIRST_JAVA_WITH_VIRTUAL_THREADS = 21;

  FermataAutoConfiguration() {}

  @Bean
  @ConditionalOnMissingBean
  Client fermataClient(FermataProperties properties) {
    var authority = properties.authority();
    var token = properties.token();
    var namespace = properties.namespace();
    var credentials =
        new Credentials(
            authority == null || authority.isBlank() ? null : Path.of(authority),
            token == null || token.isBlank() ? null : token.strip(),
            namespace == null || namespace.isBlank() ? null : namespace.strip());
    var client = Client.of(properties.urls(), properties.timeout(), credentials);
    client.onDelay(
        trouble -> LoggerFactory.getLogger(Client.class).warn("Still trying Fermata. {}", trouble));
    if (properties.useAdvertisedAddresses()) {
      client.useAdvertisedAddresses();
    }
    return client;
  }

  @Bean
  @ConditionalOnMissingBean
  AsyncClient fermataAsyncClient(Client client) {
    return client.async();
  }

  @Bean
  @ConditionalOnBean(annotation = FermataService.class)
  @ConditionalOnProperty(name = PULLS, havingValue = "true")
  PullingWorkers fermataWorkers(
      Client client, ListableBeanFactory beans, FermataProperties properties) {
    return new PullingWorkers(client, new Invoker(beans, properties), properties.pull());
  }

  /** Checks the participants that are made at the start. Each prepare checks its own again. */
  @Bean
  @ConditionalOnBean(annotation = FermataService.class)
  SmartInitializingSingleton fermataAdviceCheck(ConfigurableListableBeanFactory beans) {
    return () -> {
      for (var handler : Operations.in(beans).values()) {
        if (handler.step() == Operations.Step.PREPARE
            && beans.containsSingleton(handler.beanName())
            && !(handler.bean().get() instanceof ScopedObject)) {
          var problem = AdviceCheck.problemOf(handler);
          Operations.require(
              problem.isEmpty(), handler.where(), "is a participant, but " + problem.orElse(""));
        }
      }
    };
  }

  /** Without this check, the services would be missing silently. */
  @Bean
  @ConditionalOnBean(annotation = FermataService.class)
  @ConditionalOnProperty(name = PULLS, havingValue = "false", matchIfMissing = true)
  @ConditionalOnMissingClass("jakarta.servlet.Servlet")
  @SuppressWarnings("DoNotCallSuggester")
  Object fermataServicesNeedAServer(ListableBeanFactory beans) {
    throw new IllegalStateException(
        "Workflows cannot call %s, since there is no servlet container. Add spring-boot-starter-web, or set fermata.pull.enabled."
            .formatted(List.of(beans.getBeanNamesForAnnotation(FermataService.class))));
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnBean(annotation = FermataService.class)
  @ConditionalOnProperty(name = PULLS, havingValue = "false", matchIfMissing = true)
  static class Services {
    @Bean
    ServletRegistrationBean<ServiceServlet> fermataServices(
        ListableBeanFactory beans, FermataProperties properties) {
      var settings = properties.services();
      if (!settings.path().matches("(/[\\w.-]+)+")) {
        throw new IllegalArgumentException(
            "fermata.services.path must be like /fermata, not '" + settings.path() + "'.");
      }
      var servlet = new ServiceServlet(new Invoker(beans, properties), settings);
      var registration = new ServletRegistrationBean<>(servlet, settings.path() + "/*");
      registration.setLoadOnStartup(0); // Only a servlet that was loaded is destroyed.
      return registration;
    }

    /**
     * Requests that wait for a prepared row could take every thread, and leave its confirm none.
     */
    @Bean
    WebServerFactoryCustomizer<WebServerFactory> fermataThreadCheck(
        ListableBeanFactory beans, Environment environment) {
      boolean hasVirtualThreads =
          environment.getProperty("spring.threads.virtual.enabled", Boolean.class, false)
              && Runtime.version().feature() >= FIRST_JAVA_WITH_VIRTUAL_THREADS;
      return factory -> {
        if (!hasVirtualThreads
            && !ClassUtils.hasAtLeastOneMethodWithName(factory.getClass(), ADD_VALVES)
            && Operations.in(beans).values().stream()
                .anyMatch(it -> it.step() == Operations.Step.PREPARE)) {
          throw new IllegalStateException(
              "A @FermataParticipant needs Tomcat, or else spring.threads.virtual.enabled on Java 21.");
        }
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.jdbc.datasource.DataSourceTransactionManager")
  @ConditionalOnBean(annotation = FermataService.class)
  @Import(JoinWatcher.class)
  static class OnJdbc {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.apache.catalina.Valve")
  @ConditionalOnBean(annotation = FermataService.class)
  @ConditionalOnProperty(name = PULLS, havingValue = "false", matchIfMissing = true)
  static class OnTomcat {
    @Bean
    WebServerFactoryCustomizer<WebServerFactory> fermataStoppingValve() {
      return factory -> addTo(factory, new StoppingValve());
    }

    @Bean
    WebServerFactoryCustomizer<WebServerFactory> fermataReservedThreads(
        ListableBeanFactory beans, FermataProperties properties) {
      var paths =
          Operations.in(beans).entrySet().stream()
              .filter(it -> it.getValue().step() != Operations.Step.CALL)
              .map(it -> properties.services().path() + it.getKey())
              .collect(Collectors.toSet());
      return factory -> {
        if (!paths.isEmpty()) {
          addTo(factory, new ReservedThreads(paths, properties.participants().maxConcurrent()));
        }
      };
    }

    /** Finds the method by name, since Tomcat's factory is another class in Spring Boot 3 and 4. */
    private static void addTo(WebServerFactory factory, Valve valve) {
      var add = ReflectionUtils.findMethod(factory.getClass(), ADD_VALVES, Valve[].class);
      if (add != null) {
        Object valves = new Valve[] {valve};
        ReflectionUtils.invokeMethod(add, factory, valves);
      }
    }
  }
}
