package dev.fermata.continuations.library;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.lang.reflect.UndeclaredThrowableException;
import java.time.temporal.TemporalAdjuster;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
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

  /** For methods of the JDK alone, so it is bounded. */
  private static final Map<Method, MethodHandle> CALLERS = new ConcurrentHashMap<>();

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
    if (Ordered.isProgramMade(made)
        || isDerived(made.getClass())
        || Arrays.stream(operands).anyMatch(given -> given == made)) {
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

  public static boolean isMadeBy(Object value, String method) {
    return isDerived(value.getClass())
        && Proxy.getInvocationHandler(value) instanceof Derived derived
        && derived.recipe.method().getName().equals(method);
  }

  /** Whether it is a part of a sorted collection, such as a {@code headSet}. */
  public static boolean hasBounds(Object value) {
    return isDerived(value.getClass())
        && Proxy.getInvocationHandler(value) instanceof Derived derived
        && derived.operands.length > 1
        && (derived.operands[0] instanceof SortedSet || derived.operands[0] instanceof SortedMap);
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
    // The JDK remembers a range's size and a map's views, and a restored view could not.
    var keys = method.getName().equals("size") ? Views.keysOfShiftingRange(proxy) : null;
    if (keys != null) {
      return count(keys);
    }
    boolean remembers =
        made instanceof Map && isUnmodifiableView(proxy) && Views.restsOnProgram(proxy);
    return call(method, remembers ? recipe.call(operands) : made, given);
  }

  private static int count(Collection<?> keys) {
    int count = 0;
    for (Object _ : keys) {
      count++;
    }
    return count;
  }

  static @Nullable Object call(
      Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
    var given = arguments == null ? new Object[0] : arguments;
    try {
      return (Object)
          CALLERS.computeIfAbsent(method, Derived::callerOf).invokeExact(receiver, given);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new UndeclaredThrowableException(checked);
    }
  }

  /** Reflection would turn a lambda's failed cast into an {@code IllegalArgumentException}. */
  private static MethodHandle callerOf(Method method) {
    try {
      var handle = MethodHandles.publicLookup().unreflect(method).asFixedArity();
      if (Modifier.isStatic(method.getModifiers())) {
        handle = MethodHandles.dropArguments(handle, 0, Object.class);
      }
      return handle
          .asType(handle.type().generic())
          .asSpreader(Object[].class, method.getParameterCount());
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }

  private static void collectInterfaces(@Nullable Class<?> type, Set<Class<?>> found) {
    if (type == null) {
      return;
    }
    if (type.isInterface()
        && (type.getPackageName().startsWith("java.util") || type == TemporalAdjuster.class)
        && Modifier.isPublic(type.getModifiers())) {
      found.add(type);
    }
    for (Class<?> implemented : type.getInterfaces()) {
      collectInterfaces(implemented, found);
    }
    collectInterfaces(type.getSuperclass(), found);
  }
}
