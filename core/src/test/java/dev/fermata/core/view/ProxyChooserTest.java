package dev.fermata.core.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import dev.fermata.core.space.leader.VirtualLoop;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProxyChooserTest {
  private static final int LANES = 2;

  private final VirtualLoop loop = new VirtualLoop(1);
  private long counter;

  @Test
  void theNumberOfLanesThatServeAsProxiesFollowsTheCountersRate() {
    assertThat(servingLanes(1_000)).isZero();
    assertThat(servingLanes(5_000)).isEqualTo(2);
    assertThat(servingLanes(12_000)).isEqualTo(4);
    assertThat(servingLanes(100_000)).isEqualTo(8);
  }

  @Test
  void aLateProxyIsAvoidedOnlyForAWhile() {
    var view = viewOf(40);
    var chooser = chooserAt("n20", 0, 5_000);
    var first = chooser.choose(view);
    chooser.onLate(first);
    count(chooser, 5_000);
    assertThat(chooser.choose(view)).isNotNull().isNotEqualTo(first);

    for (int second = 0; second < 5; second++) {
      count(chooser, 5_000);
    }
    assertThat(chooser.choose(view)).isEqualTo(first);
  }

  @Test
  void aVoterUsesAnotherAsItsProxyOnlyInALargeCluster() {
    assertThat(chooserAt("n1", 0, 5_000).choose(viewOf(10))).isNull();
    assertThat(chooserAt("n1", 0, 5_000).choose(viewOf(40))).isEqualTo("n2");
    assertThat(chooserAt("n2", 0, 5_000).choose(viewOf(40))).isNull();
  }

  private int servingLanes(int perSecond) {
    var serving = new HashSet<String>();
    for (int node = 6; node <= 40; node++) {
      for (int lane = 0; lane < LANES; lane++) {
        var proxy = chooserAt("n" + node, lane, perSecond).choose(viewOf(40));
        if (proxy != null) {
          serving.add(proxy + "/" + lane);
        }
      }
    }
    return serving.size();
  }

  private ProxyChooser chooserAt(String node, int lane, int perSecond) {
    var chooser = new ProxyChooser(node, lane, loop);
    count(chooser, perSecond);
    count(chooser, perSecond);
    return chooser;
  }

  private void count(ProxyChooser chooser, int perSecond) {
    loop.runFor(1_000);
    counter += perSecond;
    chooser.onFinished(Position.newBuilder().setTerm(1).setCounter(counter).build(), 1);
  }

  private static View viewOf(int nodes) {
    var view = View.newBuilder();
    view.addGroupsBuilder()
        .addAllReplicas(List.of("n1", "n2", "n3", "n4", "n5"))
        .setPreferredLeader("n1");
    for (int node = 1; node <= nodes; node++) {
      view.addNodesBuilder().setId("n" + node).setUp(true).setLanes(LANES);
    }
    return view.build();
  }
}
