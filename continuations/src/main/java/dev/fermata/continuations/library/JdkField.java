package dev.fermata.continuations.library;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * A private field of a class of the JDK. It is reached through {@code sun.misc.Unsafe}, as in
 * Protobuf, since {@code --add-opens} would be a flag in every user's tests.
 */
public final class JdkField {
  private final Object unsafe;
  private final Class<?> owner;
  private final long offset;
  private final Method getter;
  private final Method setter;

  public JdkField(Class<?> owner, String name) {
    this.owner = owner;
    try {
      var access = Class.forName("sun.misc.Unsafe");
      var instance = access.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      unsafe = instance.get(null);
      var field = owner.getDeclaredField(name);
      Class<?> type = field.getType().isPrimitive() ? field.getType() : Object.class;
      var kind =
          Character.toUpperCase(type.getSimpleName().charAt(0)) + type.getSimpleName().substring(1);
      offset = (Long) access.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
      getter = access.getMethod("get" + kind, Object.class, long.class);
      setter = access.getMethod("put" + kind, Object.class, long.class, type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  public @Nullable Object get(Object of) {
    return Derived.call(getter, unsafe, new Object[] {owner.cast(of), offset});
  }

  public void set(Object of, @Nullable Object value) {
    var _ = Derived.call(setter, unsafe, new @Nullable Object[] {owner.cast(of), offset, value});
  }
}
