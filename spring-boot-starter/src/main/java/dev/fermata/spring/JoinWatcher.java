package dev.fermata.spring;

import java.lang.reflect.Modifier;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.cglib.proxy.Enhancer;
import org.springframework.cglib.proxy.Factory;
import org.springframework.cglib.proxy.MethodInterceptor;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.objenesis.SpringObjenesis;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.util.ReflectionUtils;

/**
 * Shows {@link Declarations} what a {@code TransactionTemplate} asks of the application's manager.
 * Spring has no listener for a join, and {@code getTransaction} is final. So the manager is
 * replaced by a subclass, which can still be injected under its own type.
 */
final class JoinWatcher implements BeanPostProcessor {
  private static final MethodInterceptor WATCH =
      (manager, method, arguments, original) -> {
        if (method.getName().equals("prepareSynchronization")) {
          Declarations.refuseStricter("a transaction", (TransactionDefinition) arguments[1]);
        }
        return original.invokeSuper(manager, arguments);
      };

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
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
    ReflectionUtils.shallowCopyFieldState(bean, watched);
    watched.setCallback(0, WATCH);
    return watched;
  }
}
