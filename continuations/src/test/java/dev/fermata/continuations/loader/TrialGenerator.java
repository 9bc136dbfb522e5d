package dev.fermata.continuations.loader;

import dev.fermata.continuations.loader.Trial.Kind;
import dev.fermata.continuations.loader.Trial.Step;
import dev.fermata.continuations.loader.TrialRunner.Threw;
import java.lang.invoke.MethodType;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Makes trials in the manner of Randoop: it calls each member on values that earlier trials made,
 * and keeps a few values of each class for later ones. The trials depend only on the seed.
 */
final class TrialGenerator {
  private static final int ROUNDS = 4;
  private static final int MAX_ATTEMPTS = 24;
  private static final int MAX_STEPS_OF_AN_OPERAND = 7;
  private static final int VALUES_OF_A_CLASS = 6;
  private static final int RECEIVERS_IN_A_ROUND = 12;
  private static final int RANDOM_WALKS = 12_000;
  private static final int STEPS_OF_A_WALK = 5;

  /** These make streams that may have no end. */
  private static final Set<String> ENDLESS = Set.of("generate", "iterate", "datesUntil");

  /** The value of one step of a trial. */
  private record Value(Trial trial, int step, Class<?> type) {}

  private final List<AllowedMember> members;
  private final TrialRunner runner;
  private final Random random;
  private final Map<String, List<Value>> pool = new LinkedHashMap<>();
  private final Map<Class<?>, List<List<Value>>> fitting = new HashMap<>();
  private final Map<Class<?>, List<Integer>> methodsOf = new HashMap<>();
  private final Set<String> pooled = new HashSet<>();
  private final Set<String> tried = new HashSet<>();
  private final Value nothing;

  final List<Trial> trials = new ArrayList<>();
  final Set<AllowedMember> called = new HashSet<>();

  TrialGenerator(AllowlistProgram program, TrialRunner runner, long seed) {
    this.runner = runner;
    members = program.members;
    random = new Random(seed);
    Value none = null;
    for (int i = 0; i < (int) runner.onSamples("count"); i++) {
      var trial = Trial.EMPTY.then(new Step(Kind.SAMPLE, i, List.of()));
      Object value = runner.run(trial)[0];
      none = value == null ? new Value(trial, 0, Void.class) : none;
      keep(trial, 0, value, Integer.MAX_VALUE);
    }
    nothing = none;
    for (int i = 0; i < program.functions.size(); i++) {
      var trial = Trial.EMPTY.then(new Step(Kind.FUNCTION, i, List.of()));
      keep(trial, 0, runner.run(trial)[0], 1);
    }
  }

  void generate() {
    for (int round = 0; round < ROUNDS; round++) {
      fitting.clear();
      IntStream.range(0, members.size()).forEach(this::tryMember);
    }
    var changeable =
        fitting(Object.class).stream()
            .filter(values -> isContainer(values.getFirst().type()))
            .toList();
    for (int i = 0; i < RANDOM_WALKS; i++) {
      walk(any(any(changeable)).trial());
    }
  }

  /** Calls the member once, or on some of the classes of receivers that it has not met yet. */
  private void tryMember(int index) {
    var member = members.get(index);
    if (!member.hasReceiver()) {
      tryCalls(index, null);
      return;
    }
    var receivers = new ArrayList<>(fitting(member.owner()));
    Collections.shuffle(receivers, random);
    boolean declared = member.member().getDeclaringClass() == member.owner();
    receivers.stream()
        .filter(values -> tried.add(index + " " + nameOf(values.getFirst().type())))
        .limit(
            member.owner() == Object.class ? Long.MAX_VALUE : declared ? RECEIVERS_IN_A_ROUND : 2)
        .forEach(values -> tryCalls(index, values));
  }

  /** Keeps the first call that throws, and the first that returns. */
  private void tryCalls(int index, List<Value> receivers) {
    var member = members.get(index);
    boolean threw = false;
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      var trial = Trial.EMPTY;
      var operands = new ArrayList<Integer>();
      for (var type : member.operands()) {
        var value = operands.isEmpty() && receivers != null ? any(receivers) : any(type);
        operands.add(trial.size() + value.step());
        trial = trial.then(value.trial());
      }
      var call = new Step(Kind.MEMBER, index, operands);
      trial = trial.then(call);
      Object[] values = runner.run(trial);
      Object result = values[values.length - 1];
      called.add(member);
      if (!(result instanceof Threw)) {
        trials.add(member.result().isPrimitive() ? trial : trial.then(call));
        if (!ENDLESS.contains(member.name())) {
          keep(trial, trial.size() - 1, result, VALUES_OF_A_CLASS);
        }
        if (receivers != null) {
          keep(trial, operands.getFirst(), values[operands.getFirst()], VALUES_OF_A_CLASS);
        }
        return;
      }
      if (!threw) {
        trials.add(trial);
      }
      threw = true;
      if (operands.size() <= (receivers == null ? 0 : 1) && attempt >= 2) {
        return;
      }
    }
  }

  /** Goes on with calls on any of the trial's containers, so that views meet their sources. */
  private void walk(Trial start) {
    var trial = start;
    for (int i = 0; i < STEPS_OF_A_WALK; i++) {
      Object[] values = runner.run(trial);
      var containers =
          IntStream.range(0, values.length)
              .filter(at -> values[at] != null && isContainer(values[at].getClass()))
              .boxed()
              .toList();
      int receiver = any(containers);
      int index = any(methodsOf(values[receiver].getClass()));
      var operands = new ArrayList<>(List.of(receiver));
      for (var type : members.get(index).operands().stream().skip(1).toList()) {
        var value = any(type);
        operands.add(trial.size() + value.step());
        trial = trial.then(value.trial());
      }
      trial = trial.then(new Step(Kind.MEMBER, index, operands));
    }
    trials.add(trial);
  }

  private static boolean isContainer(Class<?> type) {
    return List.of(Collection.class, Map.class, Map.Entry.class, Iterator.class).stream()
        .anyMatch(container -> container.isAssignableFrom(type));
  }

  private List<Integer> methodsOf(Class<?> type) {
    return methodsOf.computeIfAbsent(
        type,
        _ ->
            IntStream.range(0, members.size())
                .filter(i -> members.get(i).hasReceiver() && members.get(i).owner().isInterface())
                .filter(i -> members.get(i).owner().isAssignableFrom(type))
                .boxed()
                .toList());
  }

  private void keep(Trial trial, int step, Object value, int most) {
    if (value == null || value instanceof Threw || trial.size() > MAX_STEPS_OF_AN_OPERAND) {
      return;
    }
    Class<?> type = value.getClass();
    var values = pool.computeIfAbsent(nameOf(type), _ -> new ArrayList<>());
    // Numbers come only from the samples, since a large one may ask for much time or memory.
    boolean number = MethodType.methodType(type).unwrap().returnType().isPrimitive();
    if (values.size() < most
        && (!number || trial.steps().getLast().kind() == Kind.SAMPLE)
        && pooled.add(nameOf(type) + runner.onSamples("show", value))) {
      values.add(new Value(trial, step, type));
    }
  }

  private static String nameOf(Class<?> type) {
    return Proxy.isProxyClass(type) || type.isHidden()
        ? Arrays.toString(type.getInterfaces())
        : type.getName();
  }

  private List<List<Value>> fitting(Class<?> wanted) {
    Class<?> boxed = MethodType.methodType(wanted).wrap().returnType();
    return fitting.computeIfAbsent(
        wanted,
        _ ->
            pool.values().stream()
                .filter(values -> !values.isEmpty())
                .filter(values -> boxed.isAssignableFrom(values.getFirst().type()))
                .toList());
  }

  private Value any(Class<?> wanted) {
    // Most elements are the letters that the samples hold, so that searches find something.
    if (wanted == Object.class && random.nextInt(3) > 0) {
      return fitting(String.class).getFirst().get(random.nextInt(3));
    }
    var classes = fitting(wanted);
    boolean none = classes.isEmpty() || (!wanted.isPrimitive() && random.nextInt(20) == 0);
    return none ? nothing : any(any(classes));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
