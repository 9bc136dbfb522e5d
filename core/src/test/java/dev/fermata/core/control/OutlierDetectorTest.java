package dev.fermata.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Timings;
import dev.fermata.core.schema.GroupInfo;
import dev.fermata.core.schema.Measurement;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Slowness;
import dev.fermata.core.schema.Slowness.Indicator;
import dev.fermata.core.schema.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlierDetectorTest {
  private static final long REPLACE_AFTER_MILLIS = 20_000;

  @Test
  void aNodeThatStaysSlowIsReportedOnceItHasDoneSoForLong() {
    var slow = Slowness.newBuilder().setIndicator(Indicator.SYNC).setValue(900).setUsual(2);
    var view = View.newBuilder().addNodes(NodeInfo.newBuilder().setId("a").setSlow(slow)).build();
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    var sync = Measurement.newBuilder().setIndicator(Indicator.SYNC).setValue(900).build();

    long rounds = REPLACE_AFTER_MILLIS / Timings.DEFAULT.control().heartbeatMillis;
    for (int round = 1; round <= rounds + 1; round++) {
      assertThat(detector.judge(Map.of("a", List.of(sync)), view, Strain.NONE))
          .isEqualTo(round == rounds);
      assertThat(detector.staysSlow("a")).isEqualTo(round >= rounds);
    }
  }

  @Test
  void theWaitOfANodeThatIsWellAgainIsNoReasonToReplaceIt() {
    var view = withASlowNode(6);
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    judgeLags(detector, view, Strain.NONE, 100, 1, 1);

    assertThat(detector.judged(view.getNodes(0)).hasSlow()).isTrue();
    assertThat(detector.staysSlow("a")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"90, false", "15, true"})
  void aNodeIsSoonTakenBackIfOverloadHasMadeTheOthersAsSlowAsItWas(int others, boolean stays) {
    var view = withASlowNode(6);
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    judgeLags(detector, view, Strain.OVERLOADED, 12, 1, others);

    assertThat(detector.judged(view.getNodes(0)).hasSlow()).isEqualTo(stays);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 70, true",
    "OVERLOADED, 70, false",
    "OVERLOADED, 110, true",
    "RECOVERING, 5000, false"
  })
  void aBacklogIsNoSickness(Strain strain, int lag, boolean setAside) {
    var slow = withASlowNode(0).toBuilder();
    slow.getNodesBuilder(0).clearSlow();
    var view = slow.build();
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    judgeLags(detector, view, strain, 4, lag, 10);

    assertThat(detector.judged(view.getNodes(0)).hasSlow()).isEqualTo(setAside);
  }

  @ParameterizedTest
  @CsvSource({"350, 350, 133, false", "350, 350, 400, true", "350, 50, 133, true"})
  void norAreThePausesOfHostsThatAreAllCrowded(
      int stealOfA, int stealOfOthers, int lag, boolean setAside) {
    var slow = withASlowNode(0).toBuilder();
    slow.getNodesBuilder(0).clearSlow();
    var view = slow.build();
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    detector.onSteal(Map.of("a", stealOfA, "b", stealOfOthers, "c", stealOfOthers));
    judgeLags(detector, view, Strain.NONE, 20, lag, 3);

    assertThat(detector.judged(view.getNodes(0)).hasSlow()).isEqualTo(setAside);
  }

  /** Three nodes that each lead a group, of which "a" was set aside for a lag of 80 ms. */
  private static View withASlowNode(int relapses) {
    var view = View.newBuilder();
    for (var id : List.of("a", "b", "c")) {
      view.addNodesBuilder().setId(id).setUp(true);
      view.addGroupsBuilder().setPreferredLeader(id);
    }
    view.getNodesBuilder(0)
        .setRelapses(relapses)
        .setSlow(Slowness.newBuilder().setIndicator(Indicator.LAG).setValue(80));
    return view.build();
  }

  private static void judgeLags(
      OutlierDetector detector, View view, Strain strain, int rounds, int ofA, int ofOthers) {
    var lag = Measurement.newBuilder().setIndicator(Indicator.LAG);
    var others = List.of(lag.setValue(ofOthers).build());
    var reports = Map.of("a", List.of(lag.setValue(ofA).build()), "b", others, "c", others);
    for (int round = 0; round < rounds; round++) {
      var _ = detector.judge(reports, view, strain);
    }
  }

  @Test
  void aRestartForgetsTheRelapses() {
    var node = NodeInfo.newBuilder().setId("a").setRelapses(4).build();
    var detector =
        new OutlierDetector(
            View.newBuilder().addNodes(node).build(), Timings.DEFAULT, REPLACE_AFTER_MILLIS);

    detector.onProcess("a", 7);
    detector.onProcess("a", 7);
    assertThat(detector.judged(node).getRelapses()).isEqualTo(4);

    detector.onProcess("a", 8);
    assertThat(detector.judged(node).getRelapses()).isZero();
  }

  @Test
  void soDoesARestartThatOnlyTheNextLeaderSees() {
    var node = NodeInfo.newBuilder().setId("a").setRelapses(4).build();
    var view = View.newBuilder();
    var first =
        new OutlierDetector(view.addNodes(node).build(), Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    first.onProcess("a", 7);

    var next =
        new OutlierDetector(
            view.setNodes(0, first.judged(node)).build(), Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    next.onProcess("a", 8);

    assertThat(next.judged(node).getRelapses()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"idle, true", "busy, false"})
  void aNodeThatLosesTimeToItsHostKeepsItsLeadsIfItsSuccessorIsBusy(
      String successor, boolean setAside) {
    var view = View.newBuilder().addGroups(GroupInfo.getDefaultInstance());
    view.addGroups(
        GroupInfo.newBuilder().setPreferredLeader("a").addAllWanted(List.of("a", successor)));
    var reports = new HashMap<String, List<Measurement>>(Map.of("busy", List.of()));
    for (var id : List.of("a", "idle", "spare1", "spare2")) {
      var steal = Measurement.newBuilder().setIndicator(Indicator.STEAL);
      reports.put(id, List.of(steal.setValue(id.equals("a") ? 300 : 0).build()));
    }
    reports.keySet().forEach(id -> view.addNodes(NodeInfo.newBuilder().setId(id).setUp(true)));
    var detector = new OutlierDetector(view.build(), Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    for (int round = 0; round < 20; round++) {
      var _ = detector.judge(reports, view.build(), Strain.NONE);
    }

    assertThat(detector.judged(NodeInfo.newBuilder().setId("a").build()).hasSlow())
        .isEqualTo(setAside);
  }

  @Test
  void aDiskThatHangsIsNotTakenBackWhileTheOthersAreIdle() {
    var slow = Slowness.newBuilder().setIndicator(Indicator.SYNC).setValue(900).setUsual(2);
    var node = NodeInfo.newBuilder().setId("a").setSlow(slow).build();
    var view = View.newBuilder().addNodes(node).build();
    var detector = new OutlierDetector(view, Timings.DEFAULT, REPLACE_AFTER_MILLIS);

    for (int millis : new int[] {60_000, 3}) {
      var sync = Measurement.newBuilder().setIndicator(Indicator.SYNC).setValue(millis).build();
      for (int round = 0; round < 100; round++) {
        var _ = detector.judge(Map.of("a", List.of(sync)), view, Strain.NONE);
      }
      assertThat(detector.judged(node).hasSlow()).isEqualTo(millis > 3);
    }
  }

  @ParameterizedTest
  @CsvSource({"410, 20, 0, true", "150, 0, 0, false", "410, 130, 0, false", "410, 20, 5, false"})
  void aMachineIsSetAsideOnlyIfItLosesFarMoreTimeThanTheOthersAndTheyHaveRoom(
      int permille, int others, int busyNodes, boolean setAside) {
    var view = View.newBuilder();
    var reports = new HashMap<String, List<Measurement>>();
    for (var id : List.of("a", "b", "c", "d", "e")) {
      view.addNodes(NodeInfo.newBuilder().setId(id).setUp(true));
      var steal = Measurement.newBuilder().setIndicator(Indicator.STEAL);
      reports.put(id, List.of(steal.setValue(id.equals("a") ? permille : others).build()));
    }
    for (int n = 0; n < busyNodes; n++) {
      view.addNodes(NodeInfo.newBuilder().setId("busy" + n).setUp(true));
      reports.put("busy" + n, List.of());
    }
    var detector = new OutlierDetector(view.build(), Timings.DEFAULT, REPLACE_AFTER_MILLIS);
    for (int round = 0; round < 20; round++) {
      var _ = detector.judge(reports, view.build(), Strain.NONE);
    }

    assertThat(view.getNodesList())
        .filteredOn(node -> detector.judged(node).hasSlow())
        .hasSize(setAside ? 1 : 0);
  }
}
