package dev.fermata.continuations.codec;

import java.io.IOException;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What no getter of {@code Throwable} tells. It is read from the fields of the serialized form,
 * which are part of the JDK's specification. None of the program's code runs for that.
 *
 * @param message as the constructor has set it
 * @param hasCause whether the cause has been set, even if to null, so that it cannot be set again
 */
record ThrowableState(
    @Nullable String message, boolean hasCause, @Nullable Throwable cause, boolean suppresses) {
  private static final MethodHandle WRITE_FIELDS =
      ObjectShapes.reflect(
          () -> {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return (MethodHandle)
                factory
                    .getMethod("defaultWriteObjectForSerialization", Class.class)
                    .invoke(
                        factory.getMethod("getReflectionFactory").invoke(null), Throwable.class);
          });

  static ThrowableState of(Throwable thrown) {
    var fields = new Fields();
    try {
      WRITE_FIELDS.invoke(thrown, new FieldStream(fields));
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read " + thrown.getClass(), e);
    }
    Object cause = fields.objects.get("cause");
    return new ThrowableState(
        (String) fields.objects.get("detailMessage"),
        cause != thrown,
        cause == thrown ? null : (Throwable) cause,
        fields.objects.get("suppressedExceptions") != null);
  }

  /** Whether the getters tell all there is. */
  boolean isPlain() {
    return suppresses && hasCause == (cause != null);
  }

  private static final class FieldStream extends ObjectOutputStream {
    private final Fields fields;

    FieldStream(Fields fields) throws IOException {
      this.fields = fields;
    }

    @Override
    public PutField putFields() {
      return fields;
    }

    @Override
    public void writeFields() {}
  }

  /** {@code Throwable} has no primitive fields. */
  private static final class Fields extends ObjectOutputStream.PutField {
    final Map<String, @Nullable Object> objects = new HashMap<>();

    @Override
    public void put(String name, @Nullable Object value) {
      objects.put(name, value);
    }

    @Override
    public void put(String name, boolean value) {}

    @Override
    public void put(String name, byte value) {}

    @Override
    public void put(String name, char value) {}

    @Override
    public void put(String name, short value) {}

    @Override
    public void put(String name, int value) {}

    @Override
    public void put(String name, long value) {}

    @Override
    public void put(String name, float value) {}

    @Override
    public void put(String name, double value) {}

    @Override
    @SuppressWarnings("removal")
    public void write(ObjectOutput out) {}
  }
}
