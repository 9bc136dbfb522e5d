package dev.fermata.spring;

import dev.fermata.api.Http;
import java.lang.annotation.Annotation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.util.ClassUtils;

/** Finds the operations of an application's beans, and refuses those that could not be called. */
final class Operations {
  private static final String NAME = "\\w[\\w.-]*";

  /**
   * One method.
   *
   * @param bean is asked at each call, so that beans are made in their usual order and scope
   */
  record Handler(Supplier<Object> bean, Method method, Type request) {
    /** Calls it through the bean's proxy, if it has one. */
    @Nullable Object invoke(Object body, ServiceCall call) throws InvocationTargetException {
      var target = bean.get();
      var invocable = AopUtils.selectInvocableMethod(method, target.getClass());
      var arguments =
          Stream.of(method.getParameterTypes()).map(it -> it == ServiceCall.class ? call : body);
      try {
        invocable.setAccessible(true);
        return invocable.invoke(target, arguments.toArray());
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot call " + method, e);
      }
    }
  }

  private Operations() {}

  /** By path, such as {@code /accounts/authorize}. */
  static Map<String, Handler> in(ListableBeanFactory beans) {
    var handlers = new TreeMap<String, Handler>();
    for (var bean : beans.getBeanNamesForAnnotation(FermataService.class)) {
      var service = Objects.requireNonNull(beans.findAnnotationOnBean(bean, FermataService.class));
      var type = ClassUtils.getUserClass(Objects.requireNonNull(beans.getType(bean)));
      Map<Method, FermataOperation> methods =
          MethodIntrospector.selectMethods(type, Operations::annotationOf);
      require(!methods.isEmpty(), type.getName(), "has no method with @FermataOperation");
      methods.forEach(
          (method, operation) -> {
            var where = type.getSimpleName() + "." + method.getName();
            var name = operation.value().isEmpty() ? method.getName() : operation.value();
            var path = "/" + service.name() + "/" + name;
            require(
                service.name().matches(NAME) && name.matches(NAME + "(/" + NAME + ")*"),
                where,
                "would be at '" + path + "'. Use letters, digits, '_', '-' and '.' in names");
            var handler = new Handler(() -> beans.getBean(bean), method, check(method, where));
            require(
                handlers.put(path, handler) == null, where, "is the second operation at " + path);
          });
    }
    return handlers;
  }

  private static @Nullable FermataOperation annotationOf(Method method) {
    return AnnotatedElementUtils.findMergedAnnotation(method, FermataOperation.class);
  }

  /** Returns the type of its request. */
  private static Type check(Method method, String where) {
    require(
        (method.getModifiers() & (Modifier.PRIVATE | Modifier.STATIC | Modifier.FINAL)) == 0,
        where,
        "must not be private, static or final, since a proxy could not intercept it");
    var requests =
        Stream.of(method.getParameters()).filter(it -> it.getType() != ServiceCall.class).toList();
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

  private static void require(boolean holds, String where, String problem) {
    if (!holds) {
      throw new IllegalStateException(
          "Workflows cannot call this service: " + where + " " + problem + ".");
    }
  }
}
