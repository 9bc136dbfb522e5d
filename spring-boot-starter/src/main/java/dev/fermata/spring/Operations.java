package dev.fermata.spring;

import dev.fermata.api.Http;
import java.lang.annotation.Annotation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.lang.reflect.UndeclaredThrowableException;
import java.sql.Connection;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.scope.ScopedProxyUtils;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.util.ClassUtils;

/** Finds the operations of an application's beans, and refuses those that could not be called. */
final class Operations {
  private static final String NAME = "\\w[\\w.-]*";

  /** What a request to a method's path asks for. */
  enum Step {
    CALL,
    PREPARE,
    CONFIRM,
    RELEASE
  }

  /**
   * One method.
   *
   * @param bean is asked at each call, so that beans are made in their usual order and scope
   */
  record Handler(
      String beanName,
      Supplier<Object> bean,
      Class<?> type,
      Method method,
      Type request,
      Step step) {
    /** The same on this bean, whose class may declare more than its definition's type does. */
    Handler on(Object made) {
      return new Handler(
          beanName, () -> made, AopProxyUtils.ultimateTargetClass(made), method, request, step);
    }

    /** Its class and method, for messages. */
    String where() {
      return type.getSimpleName() + "." + method.getName();
    }

    /** Calls it through the bean's proxy, if it has one. */
    @Nullable Object invoke(Object body, ServiceCall call, @Nullable Connection connection) {
      var target = bean.get();
      var invocable = AopUtils.selectInvocableMethod(method, target.getClass());
      var arguments =
          Stream.of(method.getParameterTypes())
              .map(
                  it ->
                      it == ServiceCall.class ? call : it == Connection.class ? connection : body);
      try {
        invocable.setAccessible(true);
        return invocable.invoke(target, arguments.toArray());
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot call " + method, e);
      } catch (InvocationTargetException e) {
        throw new UndeclaredThrowableException(e.getTargetException());
      }
    }
  }

  private Operations() {}

  /** By path, such as {@code /accounts/authorize}. */
  static Map<String, Handler> in(ListableBeanFactory beans) {
    var handlers = new TreeMap<String, Handler>();
    for (var bean : beans.getBeanNamesForAnnotation(FermataService.class)) {
      if (ScopedProxyUtils.isScopedTarget(bean)) {
        continue; // Its scoped proxy is listed too.
      }
      var service = Objects.requireNonNull(beans.findAnnotationOnBean(bean, FermataService.class));
      var type = ClassUtils.getUserClass(Objects.requireNonNull(beans.getType(bean)));
      Map<Method, Map<String, Step>> methods =
          MethodIntrospector.selectMethods(type, Operations::stepsOf);
      require(
          !methods.isEmpty(),
          type.getName(),
          "has no method with @FermataOperation or @FermataParticipant");
      methods.forEach(
          (method, steps) -> {
            var where = type.getSimpleName() + "." + method.getName();
            for (var step : steps.entrySet()) {
              var path = "/" + service.name() + "/" + step.getKey();
              require(
                  service.name().matches(NAME) && step.getKey().matches(NAME + "(/" + NAME + ")*"),
                  where,
                  "would be at '" + path + "'. Use letters, digits, '_', '-' and '.' in names");
              var request = check(method, step.getValue(), where);
              var handler =
                  new Handler(
                      bean, () -> beans.getBean(bean), type, method, request, step.getValue());
              require(
                  handlers.put(path, handler) == null, where, "is the second operation at " + path);
            }
          });
    }
    return handlers;
  }

  /** By the names of their operations. Null if the method is none. */
  private static @Nullable Map<String, Step> stepsOf(Method method) {
    var operation = AnnotatedElementUtils.findMergedAnnotation(method, FermataOperation.class);
    var participant = AnnotatedElementUtils.findMergedAnnotation(method, FermataParticipant.class);
    if (participant == null) {
      return operation == null ? null : Map.of(nameOf(method, operation.value()), Step.CALL);
    }
    require(
        operation == null && method.getReturnType() == void.class,
        method.getName(),
        "is a participant, so it must return void, and be no @FermataOperation");
    var name = nameOf(method, participant.value());
    return Map.of(
        name, Step.PREPARE, name + "/confirm", Step.CONFIRM, name + "/release", Step.RELEASE);
  }

  private static String nameOf(Method method, String given) {
    return given.isEmpty() ? method.getName() : given;
  }

  /** Returns the type of its request. */
  private static Type check(Method method, Step step, String where) {
    require(
        (method.getModifiers() & (Modifier.PRIVATE | Modifier.STATIC | Modifier.FINAL)) == 0,
        where,
        "must not be private, static or final, since a proxy could not intercept it");
    var requests =
        Stream.of(method.getParameters())
            .filter(it -> it.getType() != ServiceCall.class)
            .filter(it -> step == Step.CALL || it.getType() != Connection.class)
            .toList();
    require(
        requests.size() == 1 && requests.get(0).getType().isRecord(),
        where,
        "must take one record, and may take a ServiceCall");
    var answer = method.getReturnType();
    require(answer == void.class || answer.isRecord(), where, "must return a record, or void");
    require(
        isPlainBody(requests.get(0).getType()) && (answer == void.class || isPlainBody(answer)),
        where,
        "has a record with @Http annotations, but all of an operation's fields are in its body");
    return requests.get(0).getParameterizedType();
  }

  private static boolean isPlainBody(Class<?> record) {
    return Stream.of(record.getRecordComponents())
        .flatMap(component -> Stream.of(component.getAnnotations()))
        .map(Annotation::annotationType)
        .noneMatch(type -> type.getEnclosingClass() == Http.class);
  }

  static void require(boolean holds, String where, String problem) {
    if (!holds) {
      throw new IllegalStateException(
          "Workflows cannot call this service: " + where + " " + problem + ".");
    }
  }
}
