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
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.annotation.BeanFactoryAnnotationUtils;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.core.annotation.MergedAnnotations.SearchStrategy;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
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

  private Declarations() {}

  /** The transaction that a participant's method asks for. Throws if it cannot have it. */
  static TransactionDefinition of(Handler handler, DataSource source, ListableBeanFactory beans) {
    var where = handler.type().getSimpleName() + "." + handler.method().getName();
    for (var unfit : UNFIT_ANNOTATIONS) {
      Operations.require(
          Stream.of(handler.method(), handler.type())
              .noneMatch(
                  it -> MergedAnnotations.from(it, SearchStrategy.TYPE_HIERARCHY).isPresent(unfit)),
          where,
          "is a participant, which runs just once in its transaction and on its thread. Remove @"
              + ClassUtils.getShortName(unfit));
    }
    var declared =
        new AnnotationTransactionAttributeSource(false)
            .getTransactionAttribute(handler.method(), handler.type());
    if (declared == null) {
      return TransactionDefinition.withDefaults();
    }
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
    Operations.require(
        isManagerOf(source, declared, beans),
        where,
        "is a participant, so its @Transactional needs a JDBC transaction manager of the primary DataSource");
    return declared;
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

  private static boolean isManagerOf(
      DataSource source, TransactionAttribute declared, ListableBeanFactory beans) {
    var name = declared.getQualifier();
    var manager =
        name != null && !name.isEmpty()
            ? BeanFactoryAnnotationUtils.qualifiedBeanOfType(beans, TransactionManager.class, name)
            : beans.getBeanProvider(TransactionManager.class).getIfUnique();
    return manager == null || manages(manager, source);
  }

  /**
   * The application's manager of this source, or else a plain one. Throws if it cannot be obeyed.
   */
  static DataSourceTransactionManager managerOf(DataSource source, ListableBeanFactory beans) {
    var all = beans.getBeanProvider(TransactionManager.class);
    var manager =
        Stream.concat(Stream.ofNullable(all.getIfUnique()), all.stream())
            .filter(it -> manages(it, source))
            .map(it -> Objects.requireNonNullElse(AopProxyUtils.getSingletonTarget(it), it))
            .map(DataSourceTransactionManager.class::cast)
            .findFirst()
            .orElseGet(() -> new DataSourceTransactionManager(source));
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
