package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Nodes start again with a JIT warm-up that ends only if it is told to give way. */
class WarmupGivesWayTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final ByteString PUT =
      ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"notes\",\"key\":\"k\",\"tuple\":{}}]}");

  /** With only one shard, two nodes lead nothing. */
  private final Fleet fleet = Fleet.withTokenStore(3, 1);

  private final Set<String> gaveWay = new TreeSet<>();
  private int puts;

  @Test
  void afterACrashOfAllNodesItGivesWayToASteadyLoad() {
    restart(NODES);
    load(NODES);
    assertThat(gaveWay).containsExactlyElementsOf(NODES);
  }

  @Test
  void alsoBeforeAnyLeaderIsElected() {
    fleet.kill("n2");
    fleet.kill("n3");
    restart(List.of("n1"));
    load(List.of("n1"));
    assertThat(gaveWay).containsExactly("n1");
  }

  @Test
  void butNotToATrickle() {
    restart(NODES);
    for (int i = 0; i < 50; i++) {
      NODES.forEach(this::put);
      fleet.scheduler.runFor(200);
    }
    assertThat(gaveWay).isEmpty();
  }

  @Test
  void norOnANodeWhoseWorkTheOthersDo() {
    restart(List.of("n1"));
    load(List.of("n1"));
    assertThat(gaveWay).isEmpty();
  }

  private void restart(List<String> nodes) {
    nodes.forEach(fleet::kill);
    fleet.scheduler.runFor(5_000);
    for (var id : nodes) {
      fleet.start(id);
      var node = fleet.node(id);
      node.state().setWarming(true);
      for (int lane = 0; lane < node.loops().size(); lane++) {
        node.lane(lane).ifWarmupIsInTheWay(() -> gaveWay.add(id));
      }
    }
    fleet.scheduler.runFor(3_000);
  }

  /** Slow links make the work wait, since computing takes no virtual time. */
  private void load(List<String> nodes) {
    NODES.forEach(id -> fleet.extraDelayMillis.put(id, 30L));
    for (int i = 0; i < 200; i++) {
      nodes.forEach(this::put);
      fleet.scheduler.runFor(10);
    }
  }

  private void put(String node) {
    fleet.node(node).lane(1).clientService().transact("put-" + ++puts, PUT, _ -> {});
  }
}
