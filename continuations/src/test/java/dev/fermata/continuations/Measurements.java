package dev.fermata.continuations;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.runtime.Continuation;
import dev.fermata.continuations.runtime.Step;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import toy.programs.Language;

/** Prints the numbers in journal/continuations.md. It is run by hand, and asserts nothing. */
final class Measurements {
  private static final String THREE_FRAMES =
      "static long a(ToyHost d, int i) { return i + b(d); } static long b(ToyHost d) { return d.take(); }";
  private static final String FOREVER = "long sum = 0; for (int i = 0; ; i++) sum += a(host, i);";

  private Measurements() {}

  public static void main(String[] arguments) {
    Suspendable program = Source.load(THREE_FRAMES, FOREVER);
    heap(program);
    time("resume and suspend, three frames", 5_000_000, Run.start(program, "run")::resume);
    checkpoint("one branch after 39,990 waits", program, 100_000);
    checkpoint(
        "one branch that kept 39,990 results",
        Source.load(
            "", "var all = new ArrayList<Long>(); while (true) all.add(host.take() * 1000);"),
        20);
    fork(
        "fork of immutable records",
        "List.of(new Line(\"a\", 1), new Line(\"b\", 2), new Line(\"c\", 3))");
    fork(
        "fork with an ArrayList",
        "new ArrayList<>(List.of(new Line(\"a\", 1), new Line(\"b\", 2), new Line(\"c\", 3)))");
    for (var key : List.of("\"k\" + i", "new Line(\"k\" + i, i)", "new Counter(i)")) {
      table(key, 10);
      table(key, 1_000);
    }
    time("load of the Language samples", 5, () -> Run.load(Language.class));
    BudgetTest.RUNAWAYS.forEach(Measurements::runaway);
  }

  private static void heap(Suspendable program) {
    var continuations = new Continuation[1_000_000];
    var shared = Run.start(program, "run");
    var entry = shared.continuation().entry();
    long before = usedHeap();
    for (int i = 0; i < continuations.length; i++) {
      continuations[i] = entry.start(shared);
      continuations[i].run();
    }
    System.out.printf(
        "heap: %d B for each suspended continuation%n",
        (usedHeap() - before) / continuations.length);
    Arrays.fill(continuations, null);
  }

  private static void checkpoint(String what, Suspendable program, int repeats) {
    var run = Run.start(program, "run");
    for (int i = 0; i < 39_990; i++) {
      run.resume();
    }
    byte[] bytes = run.save();
    time("save " + what + " (" + bytes.length + " B)", repeats, run::save);
    time("restore it", repeats, () -> Run.restore(program, bytes));
  }

  private static void fork(String what, String lines) {
    Suspendable program =
        Source.load(
            "record Line(String item, int count) {} record Request(String id, List<Line> lines) {}",
            "var request = new Request(\"r\", "
                + lines
                + "); return (Supplier<Object>) () -> request;");
    Object lambda = ((Step.Returned) Run.start(program, "run").finish()).value();
    time(what, 300_000, () -> program.copy(lambda, HostObjects.NONE));
  }

  /** A save and a copy of a hash table. Only a {@code Counter} is a mutable key. */
  private static void table(String key, int size) {
    var members =
        "record Line(String item, int count) {} static class Counter { int n;"
            + " Counter(int n) { this.n = n; } public int hashCode() { return n; } }";
    var body =
        "var map = new HashMap<Object, Integer>(); for (int i = 0; i < %d; i++) map.put(%s, i);"
            .formatted(size, key);
    var program = Source.load(members, body + " host.take(); return map;");
    var run = Run.start(program, "run");
    var what = "%d keys like %s".formatted(size, key);
    time("save of " + what, 1_000_000 / size, run::save);
    Object map = ((Step.Returned) run.finish()).value();
    time("fork with " + what, 1_000_000 / size, () -> program.copy(map, HostObjects.NONE));
  }

  private static void runaway(String body) {
    Suspendable program = Source.load("", body);
    var threads = ManagementFactory.getThreadMXBean();
    long start = threads.getCurrentThreadCpuTime();
    Run.start(program, "run");
    System.out.printf(
        "%5d ms of CPU: %s%n", (threads.getCurrentThreadCpuTime() - start) / 1_000_000, body);
  }

  /** The range of three rounds, after one to warm up. */
  private static void time(String what, int repeats, Runnable action) {
    double[] micros = new double[4];
    for (int round = 0; round < micros.length; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < repeats; i++) {
        action.run();
      }
      micros[round] = (System.nanoTime() - start) / 1e3 / repeats;
    }
    Arrays.sort(micros, 1, 4);
    System.out.printf("%s: %.3f-%.3f us%n", what, micros[1], micros[3]);
  }

  private static long usedHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
