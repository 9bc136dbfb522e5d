package dev.fermata.spring;

import dev.fermata.spring.Operations.Handler;
import java.lang.reflect.UndeclaredThrowableException;
import java.sql.Connection;
import java.time.Duration;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.core.Ordered;
import org.springframework.transaction.interceptor.TransactionInterceptor;

/**
 * Begins one attempt's transaction where Spring would among a bean's advice, since what comes
 * earlier may choose its database or its tenant.
 */
final class PreparingAdvice implements MethodInterceptor {
  private final PreparingManager manager;
  private final Duration lockTimeout;
  private boolean isInside;
  private boolean isPrepared;

  PreparingAdvice(PreparingManager manager, Duration lockTimeout) {
    this.manager = manager;
    this.lockTimeout = lockTimeout;
  }

  /** Returns only if the transaction is prepared. */
  void around(Handler participant, Object request, ServiceCall call) {
    if (!(participant.bean().get() instanceof Advised bean)
        || placeAmong(bean.getAdvisors()) == 0) {
      manager.prepare(lockTimeout, connection -> participant.invoke(request, call, connection));
      return;
    }
    var copy = new ProxyFactory(bean.getProxiedInterfaces());
    copy.setTargetSource(bean.getTargetSource());
    copy.setProxyTargetClass(bean.isProxyTargetClass());
    copy.setExposeProxy(bean.isExposeProxy());
    copy.addAdvisors(bean.getAdvisors());
    copy.addAdvice(placeAmong(bean.getAdvisors()), this);
    try {
      participant.on(copy.getProxy(bean.getClass().getClassLoader())).invoke(request, call, null);
    } catch (UndeclaredThrowableException e) {
      throw e.getUndeclaredThrowable() instanceof RuntimeException thrown ? thrown : e;
    }
    if (!isPrepared) {
      throw Declarations.refusal("has advice that skips it, or hides its failure. Throw to say no");
    }
  }

  @Override
  public @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (isInside) {
      return invocation.proceed(); // The method calls its own exposed proxy.
    }
    isInside = true;
    try {
      manager.prepare(lockTimeout, connection -> proceed(invocation, connection));
      isPrepared = true;
      return null;
    } catch (UndeclaredThrowableException e) {
      throw e.getUndeclaredThrowable();
    } finally {
      isInside = false;
    }
  }

  private static void proceed(MethodInvocation invocation, Connection connection) {
    var types = invocation.getMethod().getParameterTypes();
    for (int i = 0; i < types.length; i++) {
      if (types[i] == Connection.class) {
        invocation.getArguments()[i] = connection;
      }
    }
    try {
      invocation.proceed();
    } catch (Throwable e) {
      throw new UndeclaredThrowableException(e);
    }
  }

  /** That of Spring's own advice, which by default is the first of those that have no order. */
  private static int placeAmong(Advisor[] advisors) {
    int afterOrdered = 0;
    for (int i = 0; i < advisors.length; i++) {
      if (advisors[i].getAdvice() instanceof TransactionInterceptor) {
        return i;
      } else if (advisors[i] instanceof Ordered it && it.getOrder() < Ordered.LOWEST_PRECEDENCE) {
        afterOrdered = i + 1;
      }
    }
    return afterOrdered;
  }
}
