package dev.fermata.continuations;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.loader.Host;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Step;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import toy.host.ToyHost;

/** A small host: one run of one method, whose waits get answers that depend only on their order. */
final class Run implements ToyHost, HostObjects {
  static final Host HOST =
      new Host(
          ToyHost.class.getClassLoader(),
          Set.of("toy.host"),
          method ->
              method.getDeclaringClass() == ToyHost.class && !method.getName().equals("fork"));

  private record Saved(Continuation continuation, int waits, Object answer, boolean throwing) {}

  private final Suspendable program;
  private Continuation continuation;
  private int waits;
  private Object answer;
  private boolean throwing;
  private boolean suspends = true;
  private Step step;

  private Run(Suspendable program) {
    this.program = program;
  }

  static Suspendable load(Class<?> type) {
    return Suspendable.load(ClassFiles.reachableFrom(List.of(type), HOST), HOST);
  }

  /** Runs until the first wait. */
  static Run start(Suspendable program, String name, Object... input) {
    return new Run(program).begin(name, input);
  }

  /** Runs to the end with every wait answered at once, as a replay would. */
  static Step straight(Suspendable program, String name, Object... input) {
    var run = new Run(program);
    run.suspends = false;
    return run.begin(name, input).step;
  }

  /** The result of the method as javac compiled it. */
  static Object original(Class<?> type, String name) throws ReflectiveOperationException {
    return type.getMethod(name, ToyHost.class).invoke(null, ofPlainJava());
  }

  /** A host whose waits return at once, and whose fork copies nothing. */
  static ToyHost ofPlainJava() {
    var run = new Run(null);
    run.suspends = false;
    return run;
  }

  static Run restore(Suspendable program, byte[] checkpoint) {
    var run = new Run(program);
    var saved = (Saved) program.restore(checkpoint, run);
    run.continuation = saved.continuation();
    run.waits = saved.waits();
    run.answer = saved.answer();
    run.throwing = saved.throwing();
    run.step = new Step.Suspended();
    return run;
  }

  byte[] save() {
    return program.save(new Saved(continuation, waits, answer, throwing), this);
  }

  Continuation continuation() {
    return continuation;
  }

  boolean isSuspended() {
    return step instanceof Step.Suspended;
  }

  void resume() {
    step = throwing ? continuation.resumeThrowing((Throwable) answer) : continuation.resume(answer);
  }

  Step finish() {
    while (isSuspended()) {
      resume();
    }
    return step;
  }

  private Run begin(String name, Object[] input) {
    Method method =
        program.classes().stream()
            .flatMap(type -> Arrays.stream(type.getMethods()))
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    continuation =
        program.entry(method).start(Stream.concat(Stream.of(this), Arrays.stream(input)).toArray());
    step = continuation.run();
    return this;
  }

  @Override
  public long take() {
    Long number = echo((waits * 37L + 11) % 101);
    return suspends ? 0 : number;
  }

  @Override
  public <T> T echo(T value) {
    waits++;
    answer = value;
    throwing = false;
    return suspends ? Continuation.suspend() : value;
  }

  @Override
  public void fail(String message) {
    Closed closed = echo(new Closed(message, 7));
    throwing = true;
    if (!suspends) {
      throw closed;
    }
  }

  @Override
  public <T> T fork(T value) {
    return program == null ? value : program.copy(value, HostObjects.NONE);
  }

  @Override
  public List<?> takeApart(Object object) {
    return object == this ? List.of() : null;
  }

  @Override
  public Object rebuild(List<?> parts) {
    return this;
  }
}
