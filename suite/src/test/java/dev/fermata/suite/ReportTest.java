package dev.fermata.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.suite.Result.Kind;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportTest {
  private static final TestClass CLASS =
      new TestClass(new MavenModule(Path.of("."), "m"), "a.ATest");

  @Test
  void aClassPassesOnlyIfItRanATestAndEnded() {
    assertThat(passes("one", Kind.PASSED, Kind.ENDED)).isTrue();
    assertThat(passes("one", Kind.PASSED, Kind.FAILED, Kind.ENDED)).isFalse();
    assertThat(passes("one", Kind.PASSED)).as("its JVM died").isFalse();
    assertThat(passes("one", Kind.ENDED)).as("it ran nothing").isFalse();
    assertThat(passes("one")).as("it never began").isFalse();
  }

  @Test
  void onlyAListedTestMayBeSkipped() {
    assertThat(passes("listed", Kind.SKIPPED, Kind.ENDED)).isTrue();
    assertThat(passes("other", Kind.SKIPPED, Kind.ENDED)).isFalse();
  }

  @Test
  void aFailureWithLinesAndTabsStaysOneRow() {
    var line = new Result("a.ATest", Kind.FAILED, "a\tb", "first\n\tsecond").line();
    assertThat(line).doesNotContain("\n");
    assertThat(Result.of(List.of(line.split("\t"))).detail()).isEqualTo("first\n  second");
  }

  private static boolean passes(String test, Kind... kinds) {
    var out = new PrintStream(OutputStream.nullOutputStream());
    var report = new Report(out, new AllowedSkips(List.of("m/ATest.listed")));
    var results = Stream.of(kinds).map(kind -> new Result(CLASS.name(), kind, test, "1")).toList();
    report.add(CLASS, results, Path.of("."));
    return report.close();
  }
}
