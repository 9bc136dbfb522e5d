package dev.fermata.proving.membership;

import dev.fermata.core.control.Positions;
import dev.fermata.core.control.Views;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.memory.MemoryLoop;
import dev.fermata.memory.MemoryNetwork;
import dev.fermata.memory.MemoryNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The leader against the quorum counter, for positions.md. Compile it with the test classpath of
 * `proving`, and run it once with quorum.patch applied and once without: `calm`, `storm <seeds>`,
 * or `faults killed silent-follower ...` (see {@link #strike}).
 * All times are virtual. Every position is checked for being new and in real-time order.
 */
final class Compare {
  private static final int ASKERS = 64;

  private final Fleet fleet;
  private final boolean ragged;
  private final List<Positions> askers = new ArrayList<>();
  private final Map<String, Long> handled = new HashMap<>();
  private final Set<String> slow = new HashSet<>();
  private final Set<String> apart = new HashSet<>();
  private final Set<String> stale = new HashSet<>();
  private final Set<Position> taken = new HashSet<>();
  private final String leader;
  private final List<String> followers;
  private Position highest = Position.getDefaultInstance();

  public static void main(String[] args) throws Exception {
    if (args[0].equals("calm")) {
      for (boolean ragged : List.of(false, true)) {
        new Compare(1, ragged).calm(5_000);
        new Compare(1, ragged).calm(25_000);
      }
      return;
    }
    if (args[0].equals("storm")) {
      for (int seed = 1; seed <= Integer.parseInt(args[1]); seed++) {
        var run = new Compare(seed, true);
        try {
          run.storm(30);
          run.ask(1_000, 10_000);
          System.out.println("seed " + seed + " passed, up to term " + run.highest.getTerm());
        } catch (AssertionError broken) {
          System.out.println("seed " + seed + " FAILED: " + broken.getMessage().replace('\n', ' '));
        }
      }
      return;
    }
    for (var fault : List.of(args).subList(1, args.length)) {
      var longest = new ArrayList<Long>();
      var all = new ArrayList<Long>();
      for (int seed = 1; seed <= 10; seed++) {
        var run = new Compare(seed, false);
        run.fleet.scheduler.after(200 + run.fleet.random.nextInt(200), () -> run.strike(fault));
        var waits = run.ask(5_000, fault.matches("drain|straddle") ? 25_000 : 12_500);
        longest.add(waits.getLast());
        all.addAll(waits);
      }
      Collections.sort(longest);
      Collections.sort(all);
      System.out.printf("%s: p50 %d, p99 %d, longest of each seed %s us%n", fault,
          all.get(all.size() / 2), all.get(all.size() / 100 * 99), longest);
    }
  }

  /** Nine nodes with storage in three zones, and askers that no fault strikes. */
  Compare(int seed, boolean ragged) throws Exception {
    this.ragged = ragged;
    fleet = new Fleet(seed, 0);
    var network = Fleet.class.getDeclaredField("network");
    network.setAccessible(true);
    ((MemoryNetwork) network.get(fleet)).setWeather(this::delay);
    var seeds = Fleet.peers("n1", "n2", "n3");
    for (int i = 1; i <= 9; i++) {
      fleet.add(MemoryNode.info("n" + i).toBuilder().setZone("z" + i % 3).build(), seeds);
    }
    fleet.found("n1", 1, 3);
    fleet.awaitRest();
    for (int i = 0; i < ASKERS; i++) {
      fleet.add(MemoryNode.info("c" + i).toBuilder().setStorage(false).build(), seeds);
    }
    fleet.scheduler.runFor(3_000);
    for (int i = 0; i < ASKERS; i++) {
      var node = fleet.node("c" + i);
      askers.add(new Positions(node.lane(0).router(), node.loops().getFirst()));
    }
    ask(5_000, 1_000);
    leader = fleet.overview().sequencer().leader();
    followers = new ArrayList<>(fleet.view().getGroups(0).getWantedList());
    if (!followers.remove(leader) || followers.size() != 4) {
      throw new AssertionError("not a control group of five");
    }
  }

  private long[] delay(String from, String to, Packet packet) {
    boolean tally = packet.getBodyCase().name().startsWith("RAISE");
    if (stale.contains(from) != stale.contains(to) && (tally || to.startsWith("c"))) {
      return new long[0];
    }
    handled.merge(from, 1L, Long::sum);
    handled.merge(to, 1L, Long::sum);
    if (apart.contains(from) != apart.contains(to) || (fleet.loss > 0 && chance(fleet.loss))) {
      return new long[0];
    }
    if (fleet.loss > 0 && chance(fleet.loss)) {
      return new long[] {300, fleet.random.nextLong(1_000_000)};
    }
    long micros =
        ragged
            ? 200 + (long) (450 * fleet.random.nextExponential())
            : fleet.random.nextLong(200, 300);
    return new long[] {micros + (slow.contains(from) || slow.contains(to) ? 20_000 : 0)};
  }

  private List<Long> ask(int perSecond, int count) {
    var waits = new ArrayList<Long>();
    arrive(perSecond, count, waits);
    if (!fleet.scheduler.runUntil(() -> waits.size() == count, 60_000)) {
      throw new AssertionError("only " + waits.size() + " were answered");
    }
    Collections.sort(waits);
    return waits;
  }

  private void arrive(int perSecond, int left, List<Long> waits) {
    long began = fleet.scheduler.micros();
    var before = highest;
    askers.get(fleet.random.nextInt(ASKERS)).next(position -> {
      if (!taken.add(position) || !SerialOrder.isBefore(before, position)) {
        throw new AssertionError(position + " is not new, or not above " + before);
      }
      highest = SerialOrder.later(highest, position);
      waits.add(fleet.scheduler.micros() - began);
    });
    if (left > 1) {
      long gap = Math.round(fleet.random.nextExponential() * 1e6 / perSecond);
      fleet.scheduler.afterMicros(gap, () -> arrive(perSecond, left - 1, waits));
    }
  }

  private void calm(int perSecond) {
    handled.clear();
    int count = 4 * perSecond;
    var waits = ask(perSecond, count);
    double group = handled.get(leader) + followers.stream().mapToLong(handled::get).sum();
    System.out.printf(
        "%s, %d/s: p50 %d us, p99 %d us; packets a position: busiest %.2f, all five %.2f%n",
        ragged ? "ragged" : "even", perSecond, waits.get(count / 2), waits.get(count / 100 * 99),
        Collections.max(handled.values()) / (double) count, group / count);
  }

  private void strike(String fault) {
    var victim = fault.endsWith("follower") ? followers.getFirst() : leader;
    switch (fault.split("-")[0]) {
      case "killed" -> fleet.kill(victim);
      case "silent" -> fleet.node(victim).vanish();
      case "slow" -> slow.add(victim);
      case "frozen" -> {
        fleet.node(victim).loops().forEach(MemoryLoop::pause);
        fleet.scheduler.after(1_500, () -> fleet.node(victim).loops().forEach(MemoryLoop::resume));
      }
      case "wiped" -> {
        fleet.wipe(victim);
        fleet.scheduler.after(500, () -> fleet.start(victim));
      }
      case "zone" -> {
        var other = followers.stream().filter(node -> !zone(node).equals(zone(leader))).toList();
        var lost = fault.endsWith("follower") ? fullest(other) : zone(leader);
        for (int i = 1; i <= 9; i++) {
          if (zone("n" + i).equals(lost)) {
            fleet.node("n" + i).vanish();
          }
        }
      }
      // Three followers restart within 50 ms, and then the leader dies.
      case "rolling" -> {
        for (int i = 0; i < 3; i++) {
          var node = followers.get(i);
          fleet.scheduler.after(i * 20, () -> fleet.kill(node));
          fleet.scheduler.after(i * 20 + 10, () -> fleet.start(node));
        }
        fleet.scheduler.after(55, fleet.node(leader)::vanish);
      }
      case "drain" -> {
        var node = followers.getFirst();
        fleet.admin("c0").drain(node, true, _ -> {});
        fleet.scheduler.after(4_000, () -> {
          if (fleet.view().getGroups(0).getReplicasList().contains(node)) {
            throw new AssertionError("the move has not ended");
          }
        });
      }
      // A majority of the old keepers, and one asker, hear nothing of the next epoch.
      case "straddle" -> {
        stale.addAll(followers.subList(0, 3));
        stale.add("c1");
        fleet.admin("c0").drain(followers.getFirst(), true, _ -> {});
        fleet.scheduler.after(4_000, stale::clear);
      }
      default -> throw new IllegalArgumentException(fault);
    }
  }

  private boolean chance(double odds) {
    return fleet.random.nextDouble() < odds;
  }

  /** Restarts, one node's wipes, moves of the control group, splits, losses and late repeats. */
  private void storm(int blows) {
    if (blows == 0) {
      apart.clear();
      fleet.loss = 0;
      return;
    }
    var members = fleet.view().getGroups(0).getWantedList();
    var node = members.get(fleet.random.nextInt(members.size()));
    switch (fleet.random.nextInt(7)) {
      case 0, 1 -> {
        if (node.equals(leader)) {
          fleet.wipe(node);
        } else {
          fleet.kill(node);
        }
        fleet.start(node);
      }
      case 2 -> {
        apart.clear();
        fleet.machines.keySet().stream().filter(_ -> chance(0.4)).forEach(apart::add);
      }
      case 3, 4 -> apart.clear();
      case 5 -> fleet.loss = chance(0.5) ? 0.05 : 0;
      default -> {
        fleet.admin("c0").drain(node, true, _ -> {});
        fleet.scheduler.after(3_000, () -> fleet.admin("c0").drain(node, false, _ -> {}));
      }
    }
    fleet.scheduler.after(fleet.random.nextInt(600), () -> storm(blows - 1));
  }

  private String fullest(List<String> nodes) {
    var zones = nodes.stream().map(this::zone).toList();
    return zones.stream().filter(z -> Collections.frequency(zones, z) == 2).findFirst().orElseThrow();
  }

  private String zone(String node) {
    return Views.node(fleet.view(), node).orElseThrow().getZone();
  }
}
