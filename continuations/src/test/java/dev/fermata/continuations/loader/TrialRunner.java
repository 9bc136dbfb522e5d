package dev.fermata.continuations.loader;

import dev.fermata.continuations.Suspendable;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import java.io.Serializable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.BaseStream;
import java.util.stream.Collector;
import toy.programs.Samples;

/** Runs trials on one loading of the {@link AllowlistProgram}. */
final class TrialRunner {
  /** What a step threw. It is a record, so that a checkpoint can hold it. */
  record Threw(String type, String message) {}

  /**
   * What the program sees of its values at the end of a trial.
   *
   * @param identities for each value, the first one that is {@code ==} to it
   */
  @SuppressWarnings("serial") // The lists are the JDK's.
  record Seen(List<String> texts, List<String> details, List<Integer> identities)
      implements Serializable {}

  private final ClassLoader loader;
  private final Map<String, Method> methods = new HashMap<>();

  TrialRunner(ClassLoader loader) {
    this.loader = loader;
  }

  /** Returns null if the values cannot be saved. */
  static byte[] save(Suspendable program, Object[] values) {
    try {
      return program.save(values, HostObjects.NONE);
    } catch (UnsavableException _) {
      return null;
    }
  }

  Object[] run(Trial trial) {
    return run(trial, new Object[0], UnaryOperator.identity());
  }

  /** Runs the steps that have no value yet. The values pass through {@code wait} after each. */
  Object[] run(Trial trial, Object[] soFar, UnaryOperator<Object[]> wait) {
    Object[] values = soFar;
    while (values.length < trial.size()) {
      var step = trial.steps().get(values.length);
      Object[] next = Arrays.copyOf(values, values.length + 1);
      next[values.length] = take(step, step.operands().stream().map(i -> next[i]).toArray());
      for (int operand : step.operands()) {
        if (next[operand] instanceof BaseStream || next[operand] instanceof Collector) {
          next[operand] = null; // It is used up, and would keep the others from being saved.
        }
      }
      values = wait.apply(next);
    }
    return values;
  }

  Seen look(Object[] values) {
    var seen = new Seen(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Object value : values) {
      int first = 0;
      while (values[first] != value) {
        first++;
      }
      seen.identities().add(value instanceof Threw ? -1 : first);
      Object details = value instanceof Threw ? value : onSamples("showDetails", value);
      Object text = value instanceof Threw ? value : onSamples("show", value);
      seen.details().add(details + (text instanceof Threw threw ? threw.message() : ""));
      seen.texts().add(text instanceof Threw threw ? "threw " + threw.type() : (String) text);
    }
    return seen;
  }

  Object onSamples(String method, Object... arguments) {
    return invoke(Samples.class.getName(), method, arguments);
  }

  private Object take(Trial.Step step, Object[] operands) {
    int index = step.index();
    return switch (step.kind()) {
      case SAMPLE -> onSamples("make", index);
      case MEMBER -> invoke(AllowlistProgram.callsName(index), "call" + index, (Object) operands);
      case FUNCTION ->
          caught(() -> load(AllowlistProgram.functionName(index)).getConstructor().newInstance());
    };
  }

  private Object invoke(String owner, String name, Object... arguments) {
    return caught(
        () -> {
          if (!methods.containsKey(name)) {
            Arrays.stream(load(owner).getMethods()).forEach(it -> methods.put(it.getName(), it));
          }
          return methods.get(name).invoke(null, arguments);
        });
  }

  private Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name, true, loader);
  }

  private interface Reflective {
    Object call() throws ReflectiveOperationException;
  }

  private Object caught(Reflective call) {
    return Frames.metered(
        () -> {
          try {
            return call.call();
          } catch (InvocationTargetException e) {
            return describe(e.getCause());
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private Threw describe(Throwable thrown) {
    boolean halted = thrown instanceof Halt || thrown instanceof VirtualMachineError;
    String message = halted ? "" : String.valueOf(onSamples("show", thrown));
    return new Threw(halted ? "halt" : thrown.getClass().getName(), message);
  }
}
