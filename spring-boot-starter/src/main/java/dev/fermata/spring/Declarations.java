package dev.fermata.spring;

import static org.springframework.transaction.TransactionDefinition.PROPAGATION_MANDATORY;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_REQUIRED;
import static org.springframework.transaction.TransactionDefinition.PROPAGATION_SUPPORTS;

import dev.fermata.spring.Operations.Handler;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.annotation.BeanFactoryAnnotationUtils;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.beans.factory.config.ConfigurableBeanFactory;
import org.springframework.beans.factory.config.EmbeddedValueResolver;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.core.annotation.MergedAnnotations.SearchStrategy;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.annotation.TransactionManagementConfigurer;
import org.springframework.transaction.interceptor.DefaultTransactionAttribute;
import org.springframework.transaction.interceptor.NoRollbackRuleAttribute;
import org.springframework.transaction.interceptor.RuleBasedTransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Refuses what a participant asks of Spring and a prepared transaction cannot give. What its method
 * declares is refused at the start, and what shows only as it runs is refused before its yes.
 */
final class Declarations {
  /** They run the method on another thread, twice in one transaction, or not at all. */
  private static final List<String> UNFIT_ANNOTATIONS =
      List.of(
          "org.springframework.scheduling.annotation.Async",
          "jakarta.ejb.Asynchronous",
          "jakarta.enterprise.concurrent.Asynchronous",
          "org.springframework.resilience.annotation.Retryable",
          "org.springframework.retry.annotation.Retryable",
          "org.springframework.cache.annotation.Cacheable");

  private static final Set<Integer> JOINING =
      Set.of(PROPAGATION_REQUIRED, PROPAGATION_SUPPORTS, PROPAGATION_MANDATORY);

  /** The hooks of these libraries only give back what they have borrowed. */
  private static final List<String> TIDYING_PACKAGES =
      List.of("org.springframework.jdbc.datasource", "org.mybatis.spring");

  /** The transaction that is begun for a participant, and the manager that begins it. */
  record Wanted(DataSourceTransactionManager manager, TransactionAttribute definition) {}

  private Declarations() {}

  /** The transaction that a participant's method asks for. Throws if it cannot have it. */
  static Wanted of(Handler handler, DataSource source, ListableBeanFactory beans) {
    var where = handler.where();
    for (var unfit : UNFIT_ANNOTATIONS) {
      Operations.require(
          Stream.of(handler.method(), handler.type())
              .noneMatch(
                  it -> MergedAnnotations.from(it, SearchStrategy.TYPE_HIERARCHY).isPresent(unfit)),
          where,
          "is a participant, which runs just once in its transaction and on its thread. Remove @"
              + ClassUtils.getShortName(unfit));
    }
    var annotations = new AnnotationTransactionAttributeSource(false);
    if (beans instanceof ConfigurableBeanFactory factory) {
      annotations.setEmbeddedValueResolver(new EmbeddedValueResolver(factory));
    }
    var annotated = annotations.getTransactionAttribute(handler.method(), handler.type());
    var declared = annotated == null ? new DefaultTransactionAttribute() : annotated;
    Operations.require(
        JOINING.contains(declared.getPropagationBehavior()),
        where,
        "is a participant, so its propagation must be REQUIRED, SUPPORTS or MANDATORY");
    Operations.require(
        !(declared instanceof RuleBasedTransactionAttribute rules)
            || rules.getRollbackRules().stream()
                .noneMatch(NoRollbackRuleAttribute.class::isInstance),
        where,
        "is a participant, so every exception rolls it back. Remove noRollbackFor");
    var manager = chosenManager(declared, handler.type(), beans);
    if (manager == null || (annotated == null && !manages(manager, source))) {
      manager = soleManager(source, beans, where);
    }
    Operations.require(
        manages(manager, source),
        where,
        "is a participant, so its @Transactional needs a JDBC transaction manager of the primary DataSource");

    var own = new DefaultTransactionAttribute(declared);
    own.setLabels(declared.getLabels());
    own.setQualifier(declared.getQualifier());
    own.setName(ClassUtils.getQualifiedMethodName(handler.method(), handler.type()));
    // What the method declares is how it joins this one.
    own.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
    return new Wanted(checked(manager), own);
  }

  /** The outcome comes later, perhaps to another process, where no such hook could hear of it. */
  static void refuseHooks() {
    for (var hook : TransactionSynchronizationManager.getSynchronizations()) {
      var type = hook.getClass();
      boolean awaitsOutcome =
          Stream.of(
                  ClassUtils.getMethod(type, "afterCommit"),
                  ClassUtils.getMethod(type, "afterCompletion", int.class))
              .anyMatch(it -> it.getDeclaringClass() != TransactionSynchronization.class);
      if (awaitsOutcome && !TIDYING_PACKAGES.contains(type.getPackageName())) {
        throw refusal(
            "has a hook or a listener for after its commit, %s. Use flow.callAfterCommit for that"
                .formatted(type.getName()));
      }
    }
  }

  /** A mistake in the application is no veto. Its workflow pauses, and shows this. */
  static CallRefusedException refusal(String problem) {
    var refusal = new CallRefusedException(500, "The participant " + problem + ".");
    LoggerFactory.getLogger(FermataParticipant.class).error("A prepare is refused", refusal);
    return refusal;
  }

  /** The manager that Spring would choose for this annotation, if any. */
  private static @Nullable TransactionManager chosenManager(
      TransactionAttribute declared, Class<?> type, ListableBeanFactory beans) {
    var name = declared.getQualifier();
    if (name != null && !name.isEmpty()) {
      return BeanFactoryAnnotationUtils.qualifiedBeanOfType(beans, TransactionManager.class, name);
    }
    var ofType = AnnotatedElementUtils.findMergedAnnotation(type, Qualifier.class);
    if (ofType != null
        && !BeanFactoryAnnotationUtils.qualifiedBeansOfType(
                beans, TransactionManager.class, ofType.value())
            .isEmpty()) {
      return BeanFactoryAnnotationUtils.qualifiedBeanOfType(
          beans, TransactionManager.class, ofType.value());
    }
    var configurer = beans.getBeanProvider(TransactionManagementConfigurer.class).getIfUnique();
    return configurer != null
        ? configurer.annotationDrivenTransactionManager()
        : beans.getBeanProvider(TransactionManager.class).getIfUnique();
  }

  /** The application's only manager of this source, or else a plain one. */
  private static TransactionManager soleManager(
      DataSource source, ListableBeanFactory beans, String where) {
    var all =
        beans.getBeanProvider(TransactionManager.class).stream()
            .filter(it -> manages(it, source))
            .toList();
    Operations.require(
        all.size() < 2,
        where,
        "could use several transaction managers. Name one with @Transactional");
    return all.isEmpty() ? new DataSourceTransactionManager(source) : all.get(0);
  }

  /** The manager behind any proxy. Throws if it cannot be obeyed. */
  private static DataSourceTransactionManager checked(TransactionManager bean) {
    var manager =
        (DataSourceTransactionManager)
            Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(bean), bean);
    for (var method : ReflectionUtils.getAllDeclaredMethods(ClassUtils.getUserClass(manager))) {
      var type = method.getDeclaringClass();
      Operations.require(
          !method.getName().equals("doCommit")
              || type.isAssignableFrom(DataSourceTransactionManager.class),
          type.getSimpleName() + "." + method.getName(),
          "cannot run for a participant, which commits later. Use prepareForCommit, or flow.callAfterCommit");
    }
    return manager;
  }

  private static boolean manages(TransactionManager manager, DataSource source) {
    // A manager looks through a proxy of its source.
    var managed = new DataSourceTransactionManager(source).getResourceFactory();
    return manager instanceof DataSourceTransactionManager jdbc
        && jdbc.getResourceFactory().equals(managed);
  }
}
