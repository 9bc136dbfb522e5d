package dev.fermata.proving.membership;

import dev.fermata.core.control.Positions;
import dev.fermata.core.control.Views;
import dev.fermata.core.port.Loop;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The figures in positions.md and placement-and-founding.md. Compile and run it with the test
 * classpath of `proving`. All times are virtual, and a round trip takes 0.4 to 0.6 ms.
 */
final class Measure {
  public static void main(String[] args) {
    switch (args[0]) {
      case "latency" -> List.of(200, 2_000, 20_000).forEach(Measure::latency);
      case "stall" -> List.of(true, false).forEach(Measure::stall);
      default -> size(Integer.parseInt(args[0]));
    }
  }

  static Positions client(Fleet fleet) {
    fleet.add(MemoryNode.info("c").toBuilder().setStorage(false).build(), Fleet.peers("n1"));
    fleet.scheduler.runFor(3_000);
    Loop loop = fleet.node("c").loops().getFirst();
    return new Positions(fleet.node("c").lane(0).router(), loop);
  }

  static List<Long> ask(Fleet fleet, Positions positions, int perSecond, int count) {
    var waits = new ArrayList<Long>();
    double at = 0;
    for (int i = 0; i < count; i++) {
      at += fleet.random.nextExponential() * 1e6 / perSecond;
      fleet.scheduler.afterMicros((long) at, () -> {
        long began = fleet.scheduler.micros();
        positions.next(_ -> waits.add(fleet.scheduler.micros() - began));
      });
    }
    fleet.scheduler.runUntil(() -> waits.size() == count, 600_000);
    Collections.sort(waits);
    return waits;
  }

  static void latency(int perSecond) {
    var fleet = Fleet.founded(1, 5, 1, 3);
    var positions = client(fleet);
    var leader = fleet.overview().sequencer().leader();
    fleet.packetsSent.clear();
    var waits = ask(fleet, positions, perSecond, 10_000);
    System.out.printf("%d/s: p50 %d us, p99 %d us, leader's packets a position %.2f%n", perSecond,
        waits.get(5_000), waits.get(9_900), fleet.packetsSent.get(leader) / 1e4);
  }

  static void stall(boolean killed) {
    var stalls = new ArrayList<Long>();
    for (int seed = 1; seed <= 20; seed++) {
      var fleet = Fleet.founded(seed, 5, 1, 3);
      var positions = client(fleet);
      var leader = fleet.overview().sequencer().leader();
      fleet.scheduler.after(500 + fleet.random.nextInt(200),
          killed ? fleet.node(leader)::kill : fleet.node(leader)::vanish);
      stalls.add(ask(fleet, positions, 500, 2_000).getLast() / 1_000);
    }
    Collections.sort(stalls);
    System.out.println((killed ? "killed " : "silent ") + stalls);
  }

  static void size(int nodes) {
    var fleet = new Fleet(1, 0);
    for (int i = 1; i <= nodes; i++) {
      var info = MemoryNode.info("n" + i).toBuilder().setZone("z" + i % 3).build();
      fleet.add(info, Fleet.peers("n1", "n2", "n3"));
    }
    fleet.found("n1", 64, 3);
    fleet.awaitRest();
    System.out.printf("%d nodes: at rest after %d ms, view of %d bytes%n", nodes,
        fleet.scheduler.millis(), fleet.view().getSerializedSize());
    var leader = fleet.overview().sequencer().leader();
    fleet.scheduler.runFor(2_000);
    fleet.packetsSent.clear();
    fleet.scheduler.runFor(5_000);
    System.out.printf("idle packets a second: least %d, control leader %d%n",
        Collections.min(fleet.packetsSent.values()) / 5, fleet.packetsSent.get(leader) / 5);

    var zone = Views.node(fleet.view(), leader).orElseThrow().getZone();
    var dead = fleet.view().getNodesList().stream().filter(n -> n.getZone().equals(zone)).toList();
    long began = fleet.scheduler.millis();
    long version = fleet.view().getVersion();
    for (var node : dead) {
      fleet.node(node.getId()).vanish();
      fleet.machines.get(node.getId()).running = false;
    }
    fleet.awaitThat("rebuilt",
        () -> dead.stream().allMatch(n -> Views.groupsOn(fleet.view(), n.getId()).isEmpty()));
    System.out.printf("zone lost: rebuilt after %d ms and %d views%n",
        fleet.scheduler.millis() - began, fleet.view().getVersion() - version);
  }
}
