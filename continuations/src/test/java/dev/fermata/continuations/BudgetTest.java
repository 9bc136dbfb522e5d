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

/** A runaway program is halted, cannot catch that, and harms nothing else. */
class BudgetTest {
  static final String RECURSION = "static int down(int n) { return n == 0 ? 0 : 1 + down(n - 1); }";

  static final List<String> RUNAWAYS =
      List.of(
          "while (true) {}",
          "while (true) { try { while (true) {} } catch (Throwable t) {} finally { continue; } }",
          "long sum = 0; for (int i = 0; ; i++) { sum += Math.abs(i); }");

  static final List<String> HUGE_ALLOCATIONS =
      List.of(
          "return \"xx\".repeat(1_000_000_000);",
          "return new long[Integer.MAX_VALUE];",
          "return new byte[100_000][100_000];",
          "return new ArrayList<>(2_000_000_000);",
          "return new ArrayList<>(Collections.nCopies(2_000_000_000, 1));",
          "return Arrays.copyOf(new int[1], 2_000_000_000);");

  /** Time spent inside the JDK is not counted here. A node's watchdog bounds that. */
  @ParameterizedTest
  @FieldSource("RUNAWAYS")
  void aRunawayHalts(String body) {
    assertThat(haltOf(Source.start("", body)))
        .hasMessageStartingWith("Sample.java:4: the program computed");
  }

  @ParameterizedTest
  @FieldSource("HUGE_ALLOCATIONS")
  void aHugeAllocationHalts(String body) {
    assertThat(haltOf(Source.start("", body))).hasMessageStartingWith("Sample.java:4: one array");
  }

  @Test
  void scanningALongTextFits() {
    var run =
        Source.start(
            "",
            "var text = \"a,\".repeat(35_000); int n = 0;"
                + " for (int at = 0; (at = text.indexOf(',', at) + 1) > 0; ) n++; return n;");
    assertThat(run.finish()).isEqualTo(new Step.Returned(35_000));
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
            "long sum = 0; for (int i = 0; i < 50; i++) { host.take();"
                + " for (int j = 0; j < 10_000_000; j++) sum += j;"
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
