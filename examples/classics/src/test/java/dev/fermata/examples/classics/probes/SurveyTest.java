package dev.fermata.examples.classics.probes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.examples.classics.probes.Survey.Gauge;
import dev.fermata.examples.classics.probes.Survey.Noted;
import dev.fermata.examples.classics.probes.Survey.Report;
import dev.fermata.examples.classics.probes.Survey.Request;
import dev.fermata.testkit.TestCluster;
import org.junit.jupiter.api.Test;

class SurveyTest {
  @Test
  void itReportsItsSumsAndCouldBearAChangeOfItsGauge() {
    var cluster = TestCluster.of(Survey.class).changingEachMatch();
    var auditor = cluster.stub(Survey.REPORT, Report.class).answer(_ -> new Noted());
    cluster.put(Survey.GAUGES.at("river"), new Gauge(3));

    var run = cluster.start("survey", new Request("river", 4, 2));

    assertThat(run.result(Long.class)).isEqualTo(12);
    assertThat(auditor.requests()).extracting(Report::digest).containsExactly("6", "12");
  }
}
