package dev.fermata.verification.membership;

import com.google.protobuf.MessageLite;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;

/** Counts the commands that state machines apply, and what they ask of their stores. */
record LogMeter(ObjLongConsumer<String> count) {
  @SuppressWarnings("unchecked") // The last parameter of `open` makes the state machines.
  Logs around(Logs logs) {
    return intercepting(
        Logs.class,
        logs,
        (method, arguments) -> {
          if (method.equals("open")) {
            int last = arguments.length - 1;
            var machines = (BiFunction<Object, Store, StateMachine<?, ?>>) arguments[last];
            BiFunction<Object, Store, StateMachine<?, ?>> counted =
                (log, store) -> around(machines.apply(log, around(store)));
            arguments[last] = counted;
          }
        });
  }

  private StateMachine<?, ?> around(StateMachine<?, ?> machine) {
    return intercepting(
        StateMachine.class,
        machine,
        (method, arguments) -> {
          if (method.equals("apply")) {
            count.accept("commands", 1);
            count.accept("logged bytes", ((MessageLite) arguments[0]).getSerializedSize());
          }
        });
  }

  private Store around(Store store) {
    return intercepting(
        Store.class,
        store,
        (method, arguments) -> {
          if (method.equals("get") || method.equals("scan")) {
            count.accept("lookups", 1);
          } else if (method.equals("put")) {
            count.accept("stored keys", 1);
            count.accept("stored bytes", ((byte[]) arguments[1]).length);
          }
        });
  }

  /** The observer may replace arguments. */
  static <T> T intercepting(Class<T> type, T real, BiConsumer<String, Object[]> observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              observer.accept(method.getName(), arguments);
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
