package dev.fermata.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.nio.file.Path;
import java.time.Duration;
import org.jacoco.agent.rt.RT;
import org.jacoco.core.analysis.Analyzer;
import org.jacoco.core.analysis.CoverageBuilder;
import org.jacoco.core.tools.ExecFileLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoverageTest {
  record Unit() {}

  interface Shop {
    Channel<Unit> STOCK = Channels.named("stock", Unit.class).at("");

    @Workflow
    static String buy(Flow flow, Unit unused) {
      var got = flow.fork(branch -> branch.tryTake(STOCK).isPresent());
      flow.sleep(Duration.ofHours(1));
      if (got.join()) {
        return "bought";
      }
      return "sold-out";
    }
  }

  static final class SoldOut {
    private SoldOut() {}

    static void main() {
      TestCluster.resumingAtEveryWait(Shop.class).start("buy", new Unit()).committed();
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
    try (var original = Shop.class.getResourceAsStream("CoverageTest$Shop.class")) {
      new Analyzer(loader.getExecutionDataStore(), report).analyzeClass(original, "Shop");
    }
    var lines = report.getClasses().iterator().next().getLineCounter();
    assertThat(lines.getCoveredCount()).isEqualTo(5);
    assertThat(lines.getMissedCount()).isOne();
  }
}
