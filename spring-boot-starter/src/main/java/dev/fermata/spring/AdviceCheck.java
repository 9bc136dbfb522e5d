package dev.fermata.spring;

import dev.fermata.spring.Operations.Handler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.stream.Stream;
import org.aopalliance.aop.Advice;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.Advisor;
import org.springframework.aop.SpringProxy;
import org.springframework.aop.aspectj.AbstractAspectJAdvice;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AdvisedSupport;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.interceptor.ExposeInvocationInterceptor;
import org.springframework.aop.scope.ScopedObject;
import org.springframework.aop.support.AopUtils;
import org.springframework.aop.support.DelegatingIntroductionInterceptor;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cglib.proxy.Factory;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.util.ClassUtils;

/**
 * Finds advice on a participant's method, other than Spring's own for {@code @Transactional}.
 *
 * <p>The starter begins the transaction and then calls the bean. Some advice must run before a
 * transaction begins, such as one that chooses a database. Other advice must run inside it, such as
 * one that sets a tenant for row security. Nothing says which, and in the wrong place either kind
 * can make the method change no row and still say yes. So all of it is refused.
 */
final class AdviceCheck {
  private static final String CURE =
      ". Do that work in the method, or move the advice to a bean that the method calls";

  /** The field in which the handlers of both kinds of Spring's proxies keep their advice. */
  private static final String CONFIGURATION = "advised";

  private AdviceCheck() {}

  /** Looks through every proxy around the bean. Returns the problem as the end of a sentence. */
  static Optional<String> problemOf(Handler participant) {
    var bean = participant.bean().get();
    while (bean instanceof SpringProxy || Proxy.isProxyClass(bean.getClass())) {
      var proxy = configurationOf(bean);
      var target = proxy == null ? null : AopProxyUtils.getSingletonTarget(proxy);
      if (target == null && bean instanceof ScopedObject scoped) {
        target = scoped.getTargetObject();
      }
      if (proxy == null || target == null) {
        return Optional.of("has a proxy that hides its advice or its target" + CURE);
      }
      for (var advisor : proxy.getAdvisors()) {
        if (!isSpringsOwn(advisor.getAdvice(), bean)
            && applies(advisor, participant.method(), proxy, target)) {
          return Optional.of("has advice, " + nameOf(advisor.getAdvice()) + CURE);
        }
      }
      bean = target;
    }
    return Optional.empty();
  }

  /**
   * A cast to {@link Advised} would not do. An opaque proxy passes those calls on to a proxy inside
   * it, which knows nothing of the outer advice.
   */
  private static @Nullable Advised configurationOf(Object proxy) {
    Object handler;
    if (proxy instanceof Factory generated) {
      handler = generated.getCallback(0);
    } else if (Proxy.isProxyClass(proxy.getClass())) {
      handler = Proxy.getInvocationHandler(proxy);
    } else {
      return null;
    }
    var fields = new DirectFieldAccessor(handler);
    return fields.isReadableProperty(CONFIGURATION)
            && fields.getPropertyValue(CONFIGURATION) instanceof Advised configuration
        ? configuration
        : null;
  }

  /** Subclasses do not count, since they may do anything. */
  private static boolean isSpringsOwn(Advice advice, Object proxy) {
    if (advice.getClass() == TransactionInterceptor.class) {
      // Declarations has checked the annotations, and knows no other source.
      var source = ((TransactionInterceptor) advice).getTransactionAttributeSource();
      return source != null && source.getClass() == AnnotationTransactionAttributeSource.class;
    }
    return advice instanceof ExposeInvocationInterceptor
        || (proxy instanceof ScopedObject
            && advice.getClass() == DelegatingIntroductionInterceptor.class);
  }

  /** Asks Spring. A proxy sees the class's method or the interface's, depending on its kind. */
  private static boolean applies(Advisor advisor, Method method, Advised proxy, Object target) {
    var chain = new AdvisedSupport();
    chain.setPreFiltered(proxy.isPreFiltered());
    chain.addAdvisor(advisor);
    var type = AopProxyUtils.ultimateTargetClass(target);
    var specific = AopUtils.getMostSpecificMethod(method, type);
    return Stream.of(method, specific, ClassUtils.getInterfaceMethodIfPossible(specific, type))
        .anyMatch(
            it ->
                !chain
                    .getInterceptorsAndDynamicInterceptionAdvice(it, target.getClass())
                    .isEmpty());
  }

  private static String nameOf(Advice advice) {
    return advice instanceof AbstractAspectJAdvice aspect
        ? ClassUtils.getQualifiedMethodName(aspect.getAspectJAdviceMethod())
        : advice.getClass().getName();
  }
}
