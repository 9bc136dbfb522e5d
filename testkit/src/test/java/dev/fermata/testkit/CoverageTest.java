package dev.fermata.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.jacoco.agent.rt.RT;
import org.jacoco.core.analysis.Analyzer;
import org.jacoco.core.analysis.CoverageBuilder;
import org.jacoco.core.tools.ExecFileLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoverageTest {
  static final class SoldOut {
    private SoldOut() {}

    static void main() {
      TestCluster.resumingAtEveryWait(Kiosk.class).start("buy", new Kiosk.Unit()).committed();
    }
  }

  @Test
  void theAgentCountsTheLinesThatAWorkflowHasRun(@TempDir Path folder) throws Exception {
    var agent = Path.of(RT.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var counts = folder.resolve("jacoco.exec");
    var test =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + agent + "=includes=dev.fermata.testkit.*,destfile=" + counts,
                "-cp",
                System.getProperty("java.class.path"),
                SoldOut.class.getName())
            .redirectErrorStream(true)
            .start();
    var output = test.inputReader().readAllAsString();
    assertThat(test.waitFor()).as(output).isZero();

    var loader = new ExecFileLoader();
    loader.load(counts.toFile());
    var report = new CoverageBuilder();
    try (var original = Kiosk.class.getResourceAsStream("Kiosk.class")) {
      new Analyzer(loader.getExecutionDataStore(), report).analyzeClass(original, "Kiosk");
    }
    var lines = report.getClasses().iterator().next().getLineCounter();
    assertThat(lines.getCoveredCount()).isEqualTo(5);
    assertThat(lines.getMissedCount()).isOne();
  }
}
