package dev.fermata.continuations.codec;

import static dev.fermata.continuations.codec.ObjectShapes.reflect;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A private field of a class of the JDK. It is reached through {@code sun.misc.Unsafe}, as in
 * Protobuf, since {@code --add-opens} would be a flag in every user's tests.
 */
final class JdkField {
  private static final Object UNSAFE =
      reflect(
          () -> {
            var instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            return instance.get(null);
          });

  private final Class<?> owner;
  private final long offset;
  private final Method getter;
  private final Method setter;

  JdkField(Class<?> owner, String name) {
    this.owner = owner;
    var field = reflect(() -> owner.getDeclaredField(name));
    Class<?> type = field.getType().isPrimitive() ? field.getType() : Object.class;
    var kind =
        Character.toUpperCase(type.getSimpleName().charAt(0)) + type.getSimpleName().substring(1);
    var offsetOf = method("objectFieldOffset", Field.class);
    offset = reflect(() -> (Long) offsetOf.invoke(UNSAFE, field));
    getter = method("get" + kind, Object.class, long.class);
    setter = method("put" + kind, Object.class, long.class, type);
  }

  @Nullable Object get(Object of) {
    return call(getter, owner.cast(of), offset);
  }

  void set(Object of, @Nullable Object value) {
    var _ = call(setter, owner.cast(of), offset, value);
  }

  private static Method method(String name, Class<?>... parameters) {
    return reflect(() -> UNSAFE.getClass().getMethod(name, parameters));
  }

  private static @Nullable Object call(Method method, @Nullable Object... arguments) {
    return reflect(() -> Optional.ofNullable(method.invoke(UNSAFE, arguments))).orElse(null);
  }
}
