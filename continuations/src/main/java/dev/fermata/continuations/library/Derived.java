package dev.fermata.continuations.library;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The proxy handler for the result of a {@link Recipe}. It remembers the call that made the result.
 */
public final class Derived implements InvocationHandler {
  private static final ClassValue<Class<?>[]> INTERFACES =
      new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> type) {
          var found = new LinkedHashSet<Class<?>>();
          collectInterfaces(type, found);
          return found.toArray(Class<?>[]::new);
        }
      };

  private final Object made;
  private final Recipe recipe;
  private final @Nullable Object[] operands;

  private Derived(Object made, Recipe recipe, @Nullable Object[] operands) {
    this.made = made;
    this.recipe = recipe;
    this.operands = operands;
  }

  static Object wrap(Object made, Recipe recipe, @Nullable Object[] operands) {
    // An operand or a program's object needs no proxy. Reversing twice gives the source, for
    // example.
    if (Ordered.isProgramMade(made) || Arrays.stream(operands).anyMatch(given -> given == made)) {
      return made;
    }
    // No proxy can be both a List and a Deque, since each has its own reversed().
    Class<?>[] interfaces =
        made instanceof LinkedList
            ? new Class<?>[] {recipe.method().getReturnType()}
            : INTERFACES.get(made.getClass());
    return Proxy.newProxyInstance(
        Derived.class.getClassLoader(), interfaces, new Derived(made, recipe, operands));
  }

  public static boolean isDerived(Class<?> type) {
    return Proxy.isProxyClass(type) && type.getClassLoader() == Derived.class.getClassLoader();
  }

  public static boolean isUnmodifiableView(Object value) {
    return isDerived(value.getClass())
        && Proxy.getInvocationHandler(value) instanceof Derived derived
        && derived.recipe.method().getName().startsWith("unmodifiable");
  }

  /** Returns the first operand that a derived value was made from, or null for any other value. */
  static @Nullable Object sourceOf(Object value) {
    return isDerived(value.getClass())
            && Proxy.getInvocationHandler(value) instanceof Derived derived
            && derived.operands.length > 0
        ? derived.operands[0]
        : null;
  }

  /** The JDK's object to which a derived value passes its calls. */
  public static Object behind(Object value) {
    return ((Derived) Proxy.getInvocationHandler(value)).made;
  }

  /** The recipe's name, followed by the operands that would make this value again. */
  public static @Nullable Object[] partsOf(Object value) {
    var derived = (Derived) Proxy.getInvocationHandler(value);
    @Nullable Object[] parts = new Object[derived.operands.length + 1];
    parts[0] = derived.recipe.name();
    System.arraycopy(derived.operands, 0, parts, 1, derived.operands.length);
    if (derived.recipe.method().getName().equals("subList") && parts[2] instanceof Integer from) {
      parts[3] = from + ((List<?>) value).size(); // It may have grown or shrunk since.
    }
    return parts;
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] given) {
    if (given != null && given[0] == proxy && method.getName().equals("equals")) {
      return true;
    }
    return call(method, made, given);
  }

  static @Nullable Object call(
      Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
    try {
      return method.invoke(receiver, arguments);
    } catch (InvocationTargetException e) {
      switch (e.getTargetException()) {
        case RuntimeException unchecked -> throw unchecked;
        case Error error -> throw error;
        case Throwable checked -> throw new UndeclaredThrowableException(checked);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }

  private static void collectInterfaces(@Nullable Class<?> type, Set<Class<?>> found) {
    if (type == null) {
      return;
    }
    if (type.isInterface()
        && type.getPackageName().startsWith("java.util")
        && Modifier.isPublic(type.getModifiers())) {
      found.add(type);
    }
    for (Class<?> implemented : type.getInterfaces()) {
      collectInterfaces(implemented, found);
    }
    collectInterfaces(type.getSuperclass(), found);
  }
}
