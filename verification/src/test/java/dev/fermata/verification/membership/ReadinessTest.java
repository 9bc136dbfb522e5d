package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readiness probes share their survey of the replicas, but only while all is well. */
class ReadinessTest {
  private final Fleet fleet = Fleet.founded(1, 3, 4, 3);

  @Test
  void aProbeSoonAfterAnotherNeedsNoOtherLane() {
    assertThat(whyNotReady()).isEmpty();

    var answers = new ArrayList<List<String>>();
    fleet.admin("n1").whyNotReady(answers::add);
    assertThat(answers).containsExactly(List.of());
  }

  @Test
  void aNodeThatIsCutOffSaysSoOnceItSuspectsItsPeers() {
    fleet.scheduler.runFor(30_000); // The detector is patient with new processes.
    assertThat(whyNotReady()).isEmpty();

    fleet.cutOff.add("n1");
    fleet.scheduler.runFor(300);
    assertThat(whyNotReady()).isNotEmpty();
  }

  private List<String> whyNotReady() {
    return fleet.await(fleet.admin("n1")::whyNotReady);
  }
}
