package dev.fermata.continuations.runtime;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outermost method of a continuation. One entry serves any number of them, on any thread. */
public final class Entry {
  private final Method method;
  private final String signature;
  private final @Nullable Object[] zeros;
  private final List<Location> sites;

  /**
   * @param sites where each of the program's resumable calls is, by its number
   */
  public Entry(Method method, List<Location> sites) {
    this.method = method;
    this.sites = sites;
    method.setAccessible(true);
    Class<?>[] parameters = method.getParameterTypes();
    signature = signatureOf(method).intern();
    zeros = new Object[parameters.length];
    for (int i = 0; i < zeros.length; i++) {
      zeros[i] = Array.get(Array.newInstance(parameters[i], 1), 0);
    }
  }

  /** A method's name and descriptor, as class files spell them. */
  public static String signatureOf(Method method) {
    return method.getName()
        + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .toMethodDescriptorString();
  }

  public Method method() {
    return method;
  }

  /** A continuation that will call this static method when it first runs. */
  public Continuation start(@Nullable Object... arguments) {
    return new Continuation(this, null, arguments);
  }

  /** A continuation that will call this method of {@code receiver}, such as a lambda's. */
  public Continuation startOn(Object receiver, @Nullable Object... arguments) {
    return new Continuation(this, receiver, arguments);
  }

  Location site(int number) {
    return sites.get(number);
  }

  /** Arguments for a call that only rebuilds the method's frame, and so ignores them. */
  @Nullable Object[] zeros() {
    return zeros;
  }

  @Nullable Object call(Frames frames, @Nullable Object receiver, @Nullable Object[] arguments)
      throws InvocationTargetException {
    frames.announce(true, receiver, signature);
    try {
      return method.invoke(receiver, arguments);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot call " + method, e);
    }
  }
}
