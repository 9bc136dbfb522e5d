package dev.fermata.replication;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A random walk of a group of three over six nodes. Its members restart while the token store takes
 * no tokens, so that those stay unspent. Then it moves, and the nodes that have left return on the
 * disks and the machines that they once had.
 */
final class DepartureWalk extends World {
  private static final int ROUNDS = 4;

  /** For each node, machines that hold a disk of it which has been a member's. */
  private final Map<Server, List<MemoryDisk>> pasts = new HashMap<>();

  private List<Server> members;
  private boolean isDivided;

  DepartureWalk(long seed, Settings settings) {
    super(seed, 3, 3, settings);
    store = new SlowStore(this);
    members = servers.subList(0, 3);
  }

  Set<String> run() {
    for (Server server : servers) {
      pasts.put(server, new ArrayList<>());
      server.holdsGroup = members.contains(server);
      server.start(true);
    }
    steer();
    for (int round = 0; round < ROUNDS && awaitWhole(); round++) {
      restartMembers();
      if (awaitWhole()) {
        store.stalls = "nothing";
        List<Server> left = move();
        reviveOldDisks(left);
      }
    }
    return failures;
  }

  private void restartMembers() {
    boolean cleanly = random.nextInt(4) > 0;
    members.forEach(server -> stop(server, cleanly));
    runFor(4000);
    store.stalls = random.nextInt(4) > 0 ? "node-" : "nothing";
    for (Server server : members) {
      // It goes on from a copy, so its first machine keeps the disk, with its token or its marks.
      pasts.get(server).add(server.replaceMachine(server.disk.image()));
    }
  }

  private static void stop(Server server, boolean cleanly) {
    if (cleanly) {
      server.stopCleanly(MemoryDisk::crash);
    } else {
      server.stop(MemoryDisk::crash);
    }
  }

  /** Replaces two or three of the members, and returns those that have left. */
  private List<Server> move() {
    var leaving = shuffled(members).subList(0, random.nextInt(2, 4));
    var next = new ArrayList<>(members);
    next.removeAll(leaving);
    var spares = shuffled(servers.stream().filter(it -> !members.contains(it)).toList());
    for (Server spare : spares.subList(0, leaving.size())) {
      spare.open(false);
      next.add(spare);
    }
    members = next;
    long ended = figure("moves");
    boolean whole = awaitWhole();
    for (int tries = 0; whole && tries < 20 && figure("moves") == ended; tries++) {
      leaders().stream()
          .filter(members::contains)
          .forEach(it -> it.hashMachine.log.confirmMove(() -> count("moves")));
      runFor(500);
    }
    if (figure("moves") == ended) {
      fail("a move never ended");
    }
    return leaving;
  }

  private void reviveOldDisks(List<Server> left) {
    isDivided = true;
    left.forEach(server -> server.stop(MemoryDisk::crash));
    runFor(1000);
    for (Server server : left) {
      List<MemoryDisk> machines = pasts.get(server);
      server.moveTo(
          random.nextInt(4) == 0
              ? blankMachine()
              : machines.remove(random.nextInt(machines.size())));
    }
    runFor(8000);
    for (Server server : left) {
      server.holdsGroup = false;
      server.moveTo(blankMachine());
      pasts.get(server).clear();
    }
    runFor(100);
    isDivided = false;
  }

  private MemoryDisk blankMachine() {
    return new MemoryDisk(scheduler.newRandom());
  }

  private boolean awaitWhole() {
    long goal = highestSeen + 1;
    var names = Set.copyOf(names());
    if (!runUntil(() -> members.stream().allMatch(it -> isWhole(it, goal, names)), 60_000)) {
      fail("never whole again");
    }
    return failures.isEmpty();
  }

  private static boolean isWhole(Server server, long goal, Set<String> names) {
    return server.isProven()
        && server.hashMachine.count() >= goal
        && Set.copyOf(server.report().voters()).equals(names);
  }

  private List<String> names() {
    return members.stream().map(server -> server.name).toList();
  }

  /** Plays the control group and the clients. */
  private void steer() {
    scheduler.after(100, this::steer);
    leaders().forEach(leader -> leader.loop.soon(() -> request(leader)));
  }

  private void request(Server leader) {
    if (leader.leads()) {
      if (!isDivided) {
        leader.hashMachine.log.moveTo(names());
      }
      leader.hashMachine.write(random.nextInt(60), 8);
      leader.hashMachine.read();
    }
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    if (!isDivided || members.contains(from) == members.contains(to)) {
      scheduler.afterMicros(100 + random.nextInt(2000), deliver);
    }
  }

  private List<Server> shuffled(List<Server> some) {
    var copy = new ArrayList<>(some);
    Collections.shuffle(copy, random);
    return copy;
  }
}
