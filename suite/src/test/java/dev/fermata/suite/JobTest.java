package dev.fermata.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobTest {
  private static final MavenModule CORE = new MavenModule(Path.of("."), "core");

  @Test
  void everyClassIsInOneJobAndOnlyShortTestsShareOne() {
    var classes =
        Stream.of("ATest", "BTest", "CTest", "DIT", "EIT").map(it -> new TestClass(CORE, it));
    var times = new Times(Map.of("core/BTest", 300, "core/DIT", 2, "core/EIT", 1));

    assertThat(Job.plan(classes.toList(), times))
        .map(job -> job.classes().stream().map(TestClass::name).toList())
        .containsExactly(
            List.of("DIT"), List.of("EIT"), List.of("BTest"), List.of("ATest", "CTest"));
  }
}
