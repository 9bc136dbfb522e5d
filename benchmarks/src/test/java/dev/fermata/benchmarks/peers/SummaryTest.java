package dev.fermata.benchmarks.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.history.Event.Window;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.plot.Figures;
import dev.fermata.verification.plot.Latency;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SummaryTest {
  private static final SystemResult FERMATA = systemResult(SystemKind.FERMATA, 3, 4000, 2);
  private static final SystemResult RESTATE = systemResult(SystemKind.RESTATE, 60, 400, 34);
  private static final SystemResult DBOS = systemResult(SystemKind.DBOS, 12, 320, 30);

  @Test
  void eachRatioIsAgainstThePeerThatIsBetterAtIt() {
    var json = lastLine(summary(FERMATA, RESTATE, DBOS));
    assertThat(json.path("cpuRatio").asDouble()).isEqualTo(15);
    assertThat(json.path("rateRatio").asDouble()).isEqualTo(10);
    assertThat(json.path("waitRatio").asDouble()).isEqualTo(4);
  }

  @Test
  void thereIsNoRatioWithoutBothPeers() {
    assertThat(lastLine(summary(FERMATA, RESTATE)).path("waitRatio").isNull()).isTrue();
  }

  @Test
  void theOutputIsEnoughToDrawThePlotsAgain(@TempDir Path folder) throws IOException {
    var summary = summary(FERMATA, RESTATE, DBOS);
    summary.save(folder.resolve("first"));
    Curves.redraw(Files.writeString(folder.resolve("output"), summary + "\n"), folder);
    assertThat(folder.resolve("peers-p99.svg"))
        .hasSameTextualContentAs(folder.resolve("first/peers-p99.svg"));
  }

  private static Summary summary(SystemResult... standings) {
    return new Summary(1, List.of(standings), Optional.empty());
  }

  private static JsonNode lastLine(Summary summary) {
    return Json.parse(summary.toString().lines().toList().getLast());
  }

  private static SystemResult systemResult(
      SystemKind systemKind, double calmMillis, long peak, double cpu) {
    var points =
        List.of(
            point(25, true, 3 * cpu, calmMillis),
            point(peak, true, cpu, 2 * calmMillis),
            point(2 * peak, false, cpu / 2, 3000));
    return new SystemResult(systemKind, points, List.of());
  }

  private static Point point(long rate, boolean sustained, double cpuMillis, double waitMillis) {
    var wait = new Latency(rate, waitMillis, 2 * waitMillis, 3 * waitMillis, 4 * waitMillis);
    var figures = new Figures(new Window(0, 1_000_000), rate, 0, rate, rate, wait, wait, wait);
    return new Point(rate, sustained, cpuMillis, 1, figures);
  }
}
