package dev.fermata.continuations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Halt;
import dev.fermata.continuations.runtime.Step;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A runaway ends alone, and can do nothing about it. */
class BudgetTest {
  static final String RECURSION = "static int down(int n) { return n == 0 ? 0 : 1 + down(n - 1); }";

  static final List<String> RUNAWAYS =
      List.of(
          "while (true) {}",
          "while (true) { try { while (true) {} } catch (Throwable t) {} finally { continue; } }",
          "while (true) { try { throw new IllegalStateException(); } catch (Exception e) {} }",
          "while (true) { String.format(\"%d\", 5); }",
          "while (true) { Stream.of(1, 2).map(x -> x + 1).toList(); }",
          "while (true) { desk.fork(List.of(1)); }",
          "var all = new ArrayList<Object>(); while (true) { all.add(new Object()); }",
          "var all = new HashMap<Long, Long>(); for (long i = 0; ; i++) { all.put(i, i); }",
          "var all = new ArrayList<Long>(); for (long i = 0; ; i++) { if (!all.contains(i)) all.add(i); }",
          "var all = new ArrayList<>(List.of(1)); while (true) { all.addAll(all); }",
          "var all = new ArrayList<Integer>(); while (true) { all.add(0, 1); }",
          "var all = new long[1 << 20]; while (true) { System.arraycopy(all, 0, all, 1, 1 << 19); }",
          "var text = \"x\"; while (true) { text += text; }",
          "var text = new StringBuilder(); while (true) { text.append(\"x\".repeat(1000)); }",
          "var n = BigInteger.TEN; while (true) { n = n.multiply(n); }",
          "return BigInteger.TEN.pow(100_000_000);",
          "return \"xx\".repeat(1_000_000_000);",
          "return \"a\".repeat(60).matches(\"(.*a){30}b\");",
          "return new long[Integer.MAX_VALUE];",
          "return new byte[100_000][100_000];",
          "return new ArrayList<>(2_000_000_000);",
          "return Stream.iterate(0, UnaryOperator.identity()).count();",
          "return LongStream.range(0, Long.MAX_VALUE).sum();");

  @ParameterizedTest
  @FieldSource("RUNAWAYS")
  void aRunawayHalts(String body) {
    assertThat(haltOf(Source.start("", body)))
        .hasMessageStartingWith("Sample.java:4: the program computed");
  }

  @Test
  void runawayRecursionHalts() {
    var run = Source.start(RECURSION, "try { return down(-1); } catch (Throwable t) { return 0; }");
    assertThat(haltOf(run)).hasMessageStartingWith("Sample.java:2: calls nest too deeply");
  }

  @Test
  void recursionInsideTheJdkHalts() {
    var run =
        Source.start(
            "",
            "var l = new ArrayList<Object>(); l.add(List.of(l));"
                + " try { return l.toString(); } catch (StackOverflowError e) { return 0; }");
    assertThat(haltOf(run)).hasMessageContaining("calls nest too deeply");
  }

  @Test
  void wideRecursionHalts() {
    var run =
        Source.start(
            "static long f(int n) { return n < 2 ? 1 : f(n - 1) + f(n - 2); }", "return f(90);");
    assertThat(haltOf(run)).hasMessageContaining("the program computed");
  }

  @Test
  void eachWaitRenewsTheBudgetAndACaughtExceptionGivesItsDepthBack() {
    var run =
        Source.start(
            RECURSION
                + " static void fail(int n) { if (n == 0) throw new IllegalStateException(); fail(n - 1); }",
            "long sum = 0; for (int i = 0; i < 50; i++) { desk.take();"
                + " for (int j = 0; j < 1_000_000; j++) sum += j;"
                + " try { fail(900); } catch (IllegalStateException e) {} } return down(900);");
    assertThat(run.finish()).isEqualTo(new Step.Returned(900));
  }

  @Test
  void honestWorkOnALargeListFits() {
    var run =
        Source.start(
            "",
            "var all = new ArrayList<Integer>(); for (int i = 0; i < 100_000; i++) all.add(i);"
                + " for (int i = 0; i < 100_000; i++) Collections.swap(all, i, i * 7 % 100_000);"
                + " all.sort(Comparator.comparing(x -> -x));"
                + " while (all.size() > 1) all.remove(all.size() - 1); return all.getFirst();");
    assertThat(run.finish()).isEqualTo(new Step.Returned(99_999));
  }

  @Test
  void aCallFromTheHostCanBeMetered() {
    var run = Source.start("", "return (Supplier<Object>) () -> { while (true) {} };");
    var endless = (Supplier<?>) ((Step.Returned) run.finish()).value();

    assertThatThrownBy(() -> Frames.metered(endless)).isInstanceOf(Halt.class);
  }

  private static Halt haltOf(Run run) {
    Step step = run.finish();
    assertThat(step).isInstanceOf(Step.Halted.class);
    return ((Step.Halted) step).halt();
  }
}
