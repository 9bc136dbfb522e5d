package dev.fermata.cli.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Tests the metrics, and the dashboard and alerts that use them. */
@ExtendWith(Rig.Shared.class)
class MonitoringIT {
  private static final Path ALERTS = Path.of("../docs/monitoring/alerts.yaml");
  private static final Path DASHBOARD = Path.of("../docs/monitoring/dashboard.json");
  private static final Path PROMTOOL = Path.of("/usr/bin/promtool");

  private final Rig rig;

  MonitoringIT(Rig rig) {
    this.rig = rig;
  }

  @Test
  void aCommitIsTimedOnceInTheWholeCluster() {
    rig.stock("timed");
    rig.http.put("/v1/workflows/timed", Rig.purchase("timed")).is(202);
    var approval = rig.services.approvalPath("timed");
    var counts =
        List.of(
            "fermata_answer_to_ack_seconds_count",
            "fermata_ack_phase_seconds_count{phase=\"prepare\"}",
            "fermata_workflow_duration_seconds_count{type=\"purchase\"}");
    var expected = counts.stream().map(count -> sum(count) + 1).toList();

    rig.http.post(approval, "{'ref': 'boss', 'approved': true}").is(200);
    rig.http.ending("timed");

    assertThat(counts.stream().map(this::sum)).isEqualTo(expected);
  }

  @Test
  void everyMetricThatIsChartedOrAlertedOnExists() throws IOException {
    rig.stock("charted");
    rig.http.put("/v1/workflows/charted", Rig.purchase("charted")).is(202);
    rig.http.post(rig.services.approvalPath("charted"), "{'ref': 'boss', 'approved': true}");
    rig.http.ending("charted");
    rig.http.get("/v1/activity").is(200); // Leaders record their times in batches, or when asked.
    var used =
        Pattern.compile("\\b(fermata|jvm|process)_\\w+")
            .matcher(Files.readString(ALERTS) + Files.readString(DASHBOARD))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(samples().map(line -> line.split("[{ ]", 2)[0])).containsAll(used);
  }

  @Test
  void prometheusAcceptsEveryQuery(@TempDir Path folder) throws IOException {
    assumeTrue(Files.isExecutable(PROMTOOL), "needs promtool, which .ci/run installs");
    var rules =
        Http.parse(Files.readString(DASHBOARD)).findValuesAsText("expr").stream()
            .map(
                query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    var panels = folder.resolve("panels.yaml");
    new ObjectMapper()
        .writeValue(
            panels.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

    Cli.run(
            List.of(
                PROMTOOL.toString(),
                "check",
                "rules",
                "--lint=none",
                ALERTS.toString(),
                panels.toString()))
        .succeeds();
  }

  @Test
  void eachTroubleRaisesItsOwnAlertAndHealthRaisesNone() {
    assumeTrue(Files.isExecutable(PROMTOOL), "needs promtool, which .ci/run installs");
    var stories = "src/test/resources/alerts-test.yaml";

    Cli.run(List.of(PROMTOOL.toString(), "test", "rules", stories)).succeeds();
  }

  /** Requests go to each node in turn. */
  private Stream<String> samples() {
    return rig.cluster.urls().stream()
        .flatMap(_ -> rig.http.get("/metrics").raw().body().lines())
        .filter(line -> !line.startsWith("#"));
  }

  private double sum(String metric) {
    return samples()
        .filter(line -> line.startsWith(metric + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
        .sum();
  }
}
