package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.cluster.ClusterOverview;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The map for clients comes from a node's memory, and follows the real leaders. */
class ClusterMapTest {
  private final Fleet fleet = Fleet.founded(1, 3, 6, 3);

  @Test
  void itNamesTheActingLeadersUntilAReturningNodeHasItsLeadsBack() {
    fleet.scheduler.runFor(10_000);
    assertThat(mapped()).isEqualTo(real()).contains("n3");

    fleet.kill("n3");
    fleet.scheduler.runFor(6_000);
    assertThat(mapped()).isEqualTo(real()).doesNotContain("n3");

    fleet.start("n3");
    fleet.awaitThat(
        "the view prefers n3 again",
        () ->
            fleet.view().getGroupsList().stream()
                .anyMatch(it -> it.getPreferredLeader().equals("n3")));
    fleet.scheduler.runFor(2_000);
    assertThat(mapped()).isEqualTo(real()).doesNotContain("n3");

    fleet.awaitRest();
    fleet.scheduler.runFor(3_000);
    assertThat(mapped()).isEqualTo(real()).contains("n3");
  }

  private List<String> mapped() {
    return fleet.admin("n1").map().leaders();
  }

  private List<String> real() {
    return fleet.overview().shards().stream().map(ClusterOverview.Group::leader).toList();
  }
}
