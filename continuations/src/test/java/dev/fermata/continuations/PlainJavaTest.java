package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.loader.ClassFiles;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Oversight;
import dev.fermata.continuations.runtime.Step;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that the loader accepts give plain Java's answer, also after a restore or a copy. */
class PlainJavaTest {
  private static final String UNITS =
      """
      package org.measures;
      import java.util.*; import java.util.function.*; import java.util.stream.*;
      public final class Units {
        public static final class Unit { int uses; }
        static Supplier<Unit> holder(Unit unit) { return () -> unit; }
        static Set<Unit> with(Set<Unit> set) { set.add(new Unit()); return set; }
        static final %s;
        public static Unit kg() { return %s; }
        public static int use(Unit unit) { return ++unit.uses; }
        static class Hidden { public String toString() { return "hidden"; } }
        public static class Left extends Hidden {}
        public static class Right extends Hidden {}
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return new java.time.DateTimeException("at " + host.take()).getMessage();                      | at 11
          return new java.time.DateTimeException("at " + host.take(), new Error()).getMessage();         | at 11
          return new NullPointerException(switch (1) { default -> { try { yield "at " + host.take(); } finally { } } }).getMessage(); | at 11
          var m = new HashMap<>(Map.of("a", 1)); var e = m.entrySet().iterator().next(); host.take(); e.setValue(3); return "" + m; | {a=3}
          record K(int n) { public int hashCode() { return 0; } } var m = new HashMap<K, Integer>(); m.put(new K(0), 0); var e = m.entrySet().iterator().next(); for (int n = 1; n < 20; n++) m.put(new K(n), 0); host.take(); e.setValue(3); return "" + m.get(new K(0)); | 3
          var m = new HashMap<>(Map.of("a", 1)); var both = host.fork(List.of(m.entrySet().iterator().next(), m)); ((Map.Entry) both.get(0)).setValue(2); return m + " " + both; | {a=1} [a=2, {a=2}]
          var l = new AbstractList<Integer>() { public int size() { return 4; } public Integer get(int i) { return i; } }; return "" + host.fork(l.reversed().subList(0, 2)); | [3, 2]
          var text = "" + List.of(host != null ? new StringBuilder("a") : new StringBuffer(), host.take()); return text; | [a, 11]
          var it = host.fork(java.time.temporal.TemporalAdjusters.next(java.time.DayOfWeek.MONDAY)); host.take(); return "" + java.time.LocalDate.of(2020, 1, 1).with(it); | 2020-01-06
          var it = host.fork(((IntPredicate) n -> n > 1).and(n -> n < 5)); host.take(); return "" + it.test(3); | true
          var it = host.fork(java.util.regex.Pattern.compile("a+").asMatchPredicate()); host.take(); return "" + it.test("aa"); | true
          var it = host.fork(new LinkedList<>(List.of(1, 2)).reversed()); host.take(); return "" + it;   | [2, 1]
          """)
  void aProgramThatMovesAtEveryWait(String body, String result) {
    var program = Source.load("", body);

    assertThat(Run.straight(program, "run")).isEqualTo(new Step.Returned(result));
    assertThat(moving(program)).isEqualTo(new Step.Returned(result));
  }

  @Test
  void anEntryIsCopiedWithoutAMapThatNothingElseLeadsTo() {
    var body =
        """
        var map = new HashMap<Integer, Object>(Map.of(1, "one"));
        map.put(2, Stream.of("which no copy can hold"));
        return map.entrySet().iterator().next();""";
    var program = Source.load("", body);
    var entry = ((Step.Returned) Run.straight(program, "run")).value();

    assertThat(program.copy(entry, HostObjects.NONE)).isNotSameAs(entry).hasToString("1=one");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Map<String, Unit> ALL = Collections.synchronizedMap(new HashMap<>(Map.of("kg", new Unit())))   | ALL.get("kg")
          List<Unit> ALL = Collections.checkedList(new ArrayList<>(List.of(new Unit())), Unit.class)    | ALL.get(0)
          Set<Unit> ALL = with(Collections.newSetFromMap(new HashMap<>()))                              | ALL.iterator().next()
          Queue<Unit> ALL = Collections.asLifoQueue(new ArrayDeque<>(List.of(new Unit())))              | ALL.peek()
          Collector<Object, Unit, Unit> ALL = Collector.of(holder(new Unit()), (_, _) -> {}, (a, _) -> a) | ALL.supplier().get()
          """)
  void whatALibrarysConstantHoldsIsGuardedAndKeepsItsIdentity(String constant, String unit) {
    var units = UNITS.formatted(constant, unit);

    var keeping = withLibrary(units, "var kg = Units.kg(); host.take(); return kg == Units.kg();");
    assertThat(moving(keeping)).isEqualTo(new Step.Returned(true));
    var changing = withLibrary(units, "return Units.use(Units.kg());");
    assertThat(Run.straight(changing, "run")).asString().contains("Halted", "a static field");
  }

  @Test
  void aConstantThatNothingCanLookIntoIsObjectedTo() {
    var constant =
        "Supplier<Unit> ALL = (Supplier<Unit>) (Object) Collectors.joining(\",\").supplier()";
    var program = withLibrary(UNITS.formatted(constant, "ALL.get()"), "return Units.kg();");

    assertThat(program.sharedState()).singleElement().asString().contains("the constant ALL");
  }

  @Test
  void aVariableOfAClassThatItsMethodCannotNameIsRestored() {
    var body =
        "var it = host != null ? new Units.Left() : new Units.Right(); host.take(); return \"\" + it;";

    assertThat(moving(withLibrary(UNITS.formatted("int NONE = 0", "null"), body)))
        .isEqualTo(new Step.Returned("hidden"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.util.regex.Pattern.compile(regex)", "\"\".matches(regex)"})
  void anOverflowInARegularExpressionIsReportedThoughTheJdkHidesIt(String use) {
    var body =
        "var regex = \"[a-z]\".repeat(400_000); try { return %s; } catch (IllegalArgumentException e) { return 0; }";
    var program = Source.load("", body.formatted(use));
    var oversight = new Oversight();

    CompletableFuture.runAsync(
            () -> {
              Frames.overseeBy(oversight);
              Run.straight(program, "run");
            },
            task -> new Thread(null, task, "small stack", 512 << 10).start())
        .join();

    assertThat(oversight.jvmError()).isInstanceOf(StackOverflowError.class);
  }

  private static Suspendable withLibrary(String units, String body) {
    var shop =
        """
        package shop.app; import org.measures.Units;
        public class Shop { @Deprecated public static Object run(toy.host.ToyHost host) { %s } }""";
    var classes = Source.compile(Map.of("Units", units, "Shop", shop.formatted(body)));
    return Suspendable.load(ClassFiles.of(classes), Run.HOST.startingAt(Deprecated.class));
  }

  private static Step moving(Suspendable program) {
    var run = Run.start(program, "run");
    while (run.isSuspended()) {
      run = Run.restore(program, run.save());
      run.resume();
    }
    return run.finish();
  }
}
