package dev.fermata.spring;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.Factory;
import org.springframework.cglib.proxy.MethodInterceptor;
import org.springframework.cglib.proxy.MethodProxy;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.objenesis.SpringObjenesis;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.util.ReflectionUtils;

/**
 * Shows a {@link ParticipantTransaction} all that joins it through one of the application's
 * managers, by an annotation or a template. Spring has no listener for a join, and {@code
 * getTransaction} is final. So each manager is replaced by a subclass, which can still be injected
 * under its own type, and which differs only within such a transaction.
 */
final class JoinWatcher implements BeanPostProcessor {
  private static final Set<String> OVERRIDDEN =
      Set.of(
          "isExistingTransaction",
          "prepareSynchronization",
          "useSavepointForNestedTransaction",
          "doBegin",
          "doCleanupAfterCompletion");

  /** This comes before any proxy is put around the manager. */
  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (!(bean instanceof DataSourceTransactionManager)
        || bean instanceof Factory
        || Modifier.isFinal(bean.getClass().getModifiers())) {
      return bean;
    }
    var subclass = new Enhancer();
    subclass.setSuperclass(bean.getClass());
    subclass.setCallbackType(MethodInterceptor.class);
    Class<?> type = subclass.createClass();
    var watched = (Factory) new SpringObjenesis().newInstance(type);
    ReflectionUtils.doWithFields(
        bean.getClass(),
        field -> {
          field.setAccessible(true);
          field.set(watched, field.get(bean));
        },
        field -> !Modifier.isStatic(field.getModifiers()));
    watched.setCallback(0, (MethodInterceptor) JoinWatcher::intercept);
    return watched;
  }

  /**
   * Spring shows a subclass nothing of a nested transaction for which it makes a savepoint. So the
   * manager says that it nests by itself, as under JTA, and then makes that savepoint.
   */
  private static @Nullable Object intercept(
      Object manager, Method method, Object[] arguments, MethodProxy original) throws Throwable {
    var joined =
        OVERRIDDEN.contains(method.getName())
            ? ParticipantTransaction.seenBy((DataSourceTransactionManager) manager)
            : null;
    if (joined == null) {
      return original.invokeSuper(manager, arguments);
    }
    return switch (method.getName()) {
      case "isExistingTransaction" -> true;
      case "useSavepointForNestedTransaction" -> false;
      case "prepareSynchronization" -> {
        var declared = (TransactionDefinition) arguments[1];
        joined.admit(declared);
        if (declared.getPropagationBehavior() == TransactionDefinition.PROPAGATION_NESTED) {
          ((DefaultTransactionStatus) arguments[0]).createAndHoldSavepoint();
        }
        yield original.invokeSuper(manager, arguments);
      }
      default -> null; // A nested transaction has no connection of its own to open or close.
    };
  }
}
