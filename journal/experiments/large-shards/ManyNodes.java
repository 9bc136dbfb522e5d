package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.control.Views;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.*;
import dev.fermata.memory.MemoryNode;
import java.util.*;
import java.util.stream.*;

/** Real lanes and replicas in virtual time. Arguments: nodes and shards. */
public class ManyNodes {
  static Fleet fleet = new Fleet(1, 0);
  static long viewBytes, beganAt, version, wall; static int puts;

  public static void main(String[] a) {
    int nodes = Integer.parseInt(a[0]), shards = Integer.parseInt(a[1]);
    fleet.observer = p -> viewBytes += p.getResponse().getControl().getView().getSerializedSize() + p.getGossip().getView().getSerializedSize();
    IntStream.rangeClosed(1, nodes * 9 / 10).forEach(ManyNodes::add);
    step("found", () -> { assertThat(fleet.found("n1", shards, 3)).isInstanceOf(Outcome.Done.class); fleet.awaitRest(); });
    step("a tenth more join", () -> { IntStream.rangeClosed(nodes * 9 / 10 + 1, nodes).forEach(ManyNodes::add);
      fleet.awaitThat("all have joined", () -> fleet.view().getNodesCount() == nodes); fleet.scheduler.runFor(4_000); fleet.awaitRest(); });
    step("idle", () -> fleet.scheduler.runFor(5_000));
    step("one GET /v1/cluster", fleet::overview);
    step("the control leader dies", () -> { var id = fleet.overview().sequencer().leader(); fleet.kill(id);
      fleet.awaitThat("all know", () -> running().allMatch(it -> !Views.isUp(it, id))); fleet.start(id); fleet.scheduler.runFor(3_000); });
    var zone = IntStream.rangeClosed(1, nodes).filter(i -> i % 3 == 0).mapToObj(i -> "n" + i).toList();
    step("a zone dies, until all know", () -> { zone.forEach(fleet::kill);
      fleet.awaitThat("all know", () -> running().allMatch(it -> zone.stream().noneMatch(id -> Views.isUp(it, id)))); });
    step("1,000 commits without it", ManyNodes::commit);
    step("it returns", () -> { zone.forEach(fleet::start); fleet.scheduler.runFor(4_000); fleet.awaitRest(); });
    step("1,000 commits", ManyNodes::commit);
    for (var group : fleet.view().getGroupsList())
      assertThat(group.getReplicasList().stream().map(id -> Views.node(fleet.view(), id).get().getZone()).distinct()).hasSize(3);
  }

  static void commit() {
    var outcomes = new ArrayList<Outcome<Status>>();
    for (int i = 0; i < 1000; i++)
      fleet.node("n" + (1 + 3 * (i % 10))).lane(0).clientService().transact("t" + puts, ByteString.copyFromUtf8("{\"put\":[{\"channel\":\"c\",\"key\":\"k%d\",\"tuple\":{}}]}".formatted(puts++)), outcomes::add);
    fleet.awaitThat("all are answered", () -> outcomes.size() == 1000);
    assertThat(outcomes).allMatch(it -> it.toString().contains("committed: true"));
  }

  static Stream<View> running() { return fleet.machines.values().stream().filter(it -> it.running).map(it -> it.process.view()); }

  static void add(int i) { fleet.add(MemoryNode.info("n" + i).toBuilder().setZone("z" + i % 3).setLanes(2).build(), Fleet.peers("n1", "n2", "n3")); }

  static void step(String what, Runnable work) {
    viewBytes = 0; fleet.packetsSent.clear(); beganAt = fleet.scheduler.millis(); version = fleet.view().getVersion(); wall = System.currentTimeMillis();
    work.run();
    var view = fleet.view(); double s = (fleet.scheduler.millis() - beganAt) / 1e3;
    var replicas = view.getNodesList().stream().mapToInt(n -> Views.groupsOn(view, n.getId()).size()).summaryStatistics();
    var leads = view.getNodesList().stream().mapToLong(n -> view.getGroupsList().stream().filter(g -> g.getPreferredLeader().equals(n.getId())).count()).summaryStatistics();
    var packets = fleet.packetsSent.values().stream().mapToLong(it -> it).summaryStatistics();
    System.out.printf("> %s: %.2f s, %d views of %d KB, %.0f MB of views sent; packets: %d, busiest node %d; replicas %d-%d, leads %d-%d; took %d s%n", what, s, view.getVersion() - version, view.getSerializedSize() / 1000,
        viewBytes / 1e6, packets.getSum(), packets.getMax(), replicas.getMin(), replicas.getMax(), leads.getMin(), leads.getMax(), (System.currentTimeMillis() - wall) / 1000);
  }
}
