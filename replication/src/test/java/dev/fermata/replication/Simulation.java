package dev.fermata.replication;

import dev.fermata.core.port.Log;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Random faults for a virtual minute, then none: the group must be whole again within another. */
final class Simulation extends World {
  private static final int FAULT_MILLIS = 60_000;
  private static final int HEAL_MILLIS = 60_000;

  /** What a run adds to crashes, power cuts, pauses, slow disks and a bad network. */
  enum Faults {
    NONE,
    DISKS,
    MEMBERS,
    BOTH,
    /** Damaged disks, and also twins, returning machines, clean stops and named survivors. */
    MACHINES,
    ALL;

    boolean moves() {
      return this == MEMBERS || this == BOTH || this == ALL;
    }
  }

  record Outcome(long seed, long digest, Set<String> failures, Map<String, Long> figures) {}

  private final long seed;
  private final boolean damages;
  private final boolean moves;
  private final boolean changesMachines;
  private final boolean reportsAbsent;
  private final int faultGap = 200 << random.nextInt(4);
  private final int clientGap = 8 << random.nextInt(4);
  private final int slowPercent = random.nextInt(4);
  private final Set<String> cutLinks = new HashSet<>();
  private final Set<Server> damaged = new HashSet<>();
  private final Map<Server, List<Image>> images = new HashMap<>();
  private List<String> wanted = initialMembers;
  private List<String> lastArrived = initialMembers;
  private Log.Report latest =
      new Log.Report(0, null, initialMembers, List.of(), true, true, 0, "", "", Map.of());
  private boolean healed;
  private boolean clientsHaveLeft;

  /** Machines that a node has left, switched on and with their marks. */
  private final Map<String, List<MemoryDisk>> oldMachines = new HashMap<>();

  /** A second running machine of some node, and those whose messages to that node reach it. */
  private Server twin;

  private final Set<String> sendersToTwin = new HashSet<>();

  Simulation(long seed, int size, Faults faults, Settings settings) {
    super(seed, size, faults.moves() ? 2 : 0, settings);
    this.seed = seed;
    damages = faults != Faults.NONE && faults != Faults.MEMBERS;
    changesMachines = faults == Faults.MACHINES || faults == Faults.ALL;
    reportsAbsent = changesMachines && random.nextBoolean();
    moves = servers.size() > size;
    store = seed % 3 == 0 ? null : new SlowStore(this);
  }

  Outcome run() {
    for (Server server : servers) {
      images.put(server, new ArrayList<>(List.of(Image.EMPTY)));
      server.holdsGroup = initialMembers.contains(server.name);
      server.start(true);
    }
    scheduler.after(0, this::client);
    scheduler.after(0, this::steer);
    scheduler.after(100, this::fault);
    var upgrade = mixesReleases ? new UpgradeWalk(this, FAULT_MILLIS) : null;
    runFor(FAULT_MILLIS);
    heal();
    if (upgrade != null && moves) {
      upgrade.finish(); // A raised group takes no voter of the earlier release.
    }
    demandHealing();
    if (upgrade != null) {
      upgrade.finish();
      demandHealing();
      cutLinks.clear();
      clientsHaveLeft = true;
      upgrade.demandOneState(wanted);
    }
    return new Outcome(seed, digest, failures, figures);
  }

  private void demandHealing() {
    cutLinks.clear();
    runFor(4000);
    long goal = highestSeen + 1;
    for (int waited = 0; waited < HEAL_MILLIS && !isWhole(goal); waited += 200) {
      runFor(200);
    }
    if (!isWhole(goal) && failures.isEmpty()) {
      fail(highestAcked < goal ? "no progress" : "never whole again");
    }
    for (int round = 0; round < 3 && failures.isEmpty(); round++) {
      demandProgressWithoutAMinority();
    }
  }

  private void heal() {
    healed = true;
    endTwins();
    cutLinks.clear();
    for (Server server : servers) {
      server.sendsUntilCrash = -1;
      server.slowness = 1;
      server.disk.setSyncMillis(1);
    }
  }

  /**
   * Cuts off a random minority. Those servers lag in the next round, when the majority needs them.
   */
  private void demandProgressWithoutAMinority() {
    cutLinks.clear();
    var rest = new ArrayList<>(wanted);
    for (int i = 0; i < wanted.size() / 2; i++) {
      String absent = rest.remove(random.nextInt(rest.size()));
      servers.forEach(s -> cutLinks.addAll(List.of(absent + s.name, s.name + absent)));
    }
    trace("only " + rest);
    runFor(random.nextInt(2000));
    long goal = highestAcked + 5;
    if (!runUntil(() -> highestAcked >= goal, 10_000)) {
      fail("no progress with a majority");
    }
  }

  private boolean isWhole(long goal) {
    return highestAcked >= goal
        && hasArrived()
        && wanted.stream()
            .map(this::server)
            .allMatch(s -> s.isProven() && (s.hashMachine.count() >= goal || onlyStoresTheLog(s)));
  }

  private boolean onlyStoresTheLog(Server server) {
    return leaders().stream().anyMatch(leader -> leader.format > server.format)
        && server.report().waitingFor().isEmpty();
  }

  private boolean hasArrived() {
    return Set.copyOf(latest.voters()).equals(Set.copyOf(wanted)) && latest.learners().isEmpty();
  }

  private void client() {
    scheduler.after(random.nextInt(clientGap), this::client);
    List<Server> leaders = leaders();
    if (!leaders.isEmpty() && !clientsHaveLeft) {
      Server leader = pick(leaders);
      leader.loop.soon(() -> request(leader));
    }
  }

  private void request(Server server) {
    if (server.leads() && random.nextBoolean()) {
      server.hashMachine.write(random.nextInt(60), random.nextInt(4) * 8);
    } else if (server.leads()) {
      server.hashMachine.read();
    }
  }

  /** Plays the control group: says who should hold the group, and retires those that have left. */
  private void steer() {
    scheduler.after(50, this::steer);
    for (Server server : servers) {
      if (server.hashMachine != null && server.report().appliedIndex() > latest.appliedIndex()) {
        latest = server.report();
      }
      if (server.isProven() && !(changesMachines && server.isSuperseded()) && !hasTwin(server)) {
        damaged.remove(server);
      }
    }
    if (healed) {
      trustWhenAsked(server -> !damaged.contains(server));
    }
    if (moves && !healed && random.nextInt(hasArrived() ? 20 : 200) == 0) {
      changeWanted();
    }
    for (Server server : servers) {
      if (server.isUp()) {
        server.loop.soon(() -> obey(server));
      }
    }
  }

  /** Replaces any member, the leader too, or gives up a replacement that is under way. */
  private void changeWanted() {
    if (!hasArrived()) {
      wanted = lastArrived;
      return;
    }
    count("moves");
    lastArrived = wanted;
    var next = new ArrayList<>(wanted);
    var spares = servers.stream().filter(server -> !wanted.contains(server.name)).toList();
    next.set(random.nextInt(next.size()), pick(spares).name);
    wanted = next;
    trace("wanted " + wanted);
  }

  private void obey(Server server) {
    boolean belongs =
        wanted.contains(server.name)
            || latest.voters().contains(server.name)
            || latest.learners().contains(server.name);
    if (belongs && !server.holdsGroup) {
      server.open(false);
    } else if (!belongs && server.holdsGroup && mayRetire() && random.nextInt(40) == 0) {
      count("retirements");
      trace("retire " + server.name);
      server.retire();
      if (!hasTwin(server)) {
        damaged.remove(server);
      }
    } else if (server.leads()) {
      server.hashMachine.log.moveTo(wanted);
      if (reportsAbsent && !healed) {
        server.hashMachine.log.noteDown(pick(wanted));
      }
    }
  }

  /** Two voters may need a learner whose addition is not committed yet. A real move ends first. */
  private boolean mayRetire() {
    return !reportsAbsent || hasArrived();
  }

  private void fault() {
    if (healed) {
      return;
    }
    scheduler.after(random.nextInt(faultGap), this::fault);
    Server victim = pick(servers);
    int choice = random.nextInt(100);
    trace("fault " + choice + " on " + victim.name);
    if (changesMachines && random.nextInt(4) == 0) {
      machineFault(victim);
    } else if (choice < 25) {
      partition();
    } else if (choice < 43) {
      cutLinks.clear();
    } else if (choice < 53) {
      victim.sendsUntilCrash = random.nextInt(12);
    } else if (choice < 57) {
      victim.stop(MemoryDisk::cutPower);
    } else if (choice < 59) {
      count("power cuts");
      servers.forEach(server -> server.stop(MemoryDisk::cutPower));
    } else if (choice < 64) {
      pause(victim);
    } else if (choice < 69) {
      leaders().forEach(leader -> leader.hashMachine.log.handOver(victim.name));
    } else if (choice < 74) {
      victim.disk.setSyncMillis(random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(8));
    } else if (choice < 76) {
      victim.disk.onFailure(() -> victim.stop(MemoryDisk::crash));
      victim.disk.failSyncs();
    } else if (choice < 83) {
      servers.forEach(server -> images.get(server).add(server.disk.image()));
    } else if (damages && victim != twin) {
      damage(victim);
    }
  }

  private void partition() {
    cutLinks.clear();
    boolean clean = random.nextBoolean();
    List<Server> side = servers.stream().filter(_ -> random.nextInt(5) < 2).toList();
    for (Server a : servers) {
      for (Server b : servers) {
        if (clean ? side.contains(a) != side.contains(b) : random.nextInt(4) == 0) {
          cutLinks.add(a.name + b.name);
          if (random.nextInt(4) > 0) {
            cutLinks.add(b.name + a.name);
          }
        }
      }
    }
  }

  private void pause(Server victim) {
    var loop = victim.loop;
    if (loop != null) {
      loop.pause();
      scheduler.after(random.nextInt(1600), loop::resume);
    }
  }

  private void machineFault(Server victim) {
    int choice = random.nextInt(10);
    if (choice < 5) {
      victim.stopCleanly(random.nextBoolean() ? MemoryDisk::cutPower : MemoryDisk::crash);
    } else if (twin != null) {
      sendersToTwin.clear();
      servers.stream().filter(_ -> random.nextBoolean()).forEach(s -> sendersToTwin.add(s.name));
      if (choice < 8) {
        endTwins();
      }
    } else if (mayDamage(victim)) {
      startTwin(victim);
      if (choice < 7) {
        endTwins();
      }
    }
  }

  /**
   * Starts a second machine under a node's id: one that the node has left, or a new one with a
   * blank or a copied disk.
   */
  private void startTwin(Server original) {
    count("twins");
    damaged.add(original);
    twin = new Server(this, original.name);
    var old = oldMachines.computeIfAbsent(original.name, _ -> new ArrayList<>());
    if (!old.isEmpty() && random.nextBoolean()) {
      count("returning machines");
      twin.disk = old.remove(random.nextInt(old.size()));
    } else if (random.nextBoolean()) {
      twin.disk.restore(original.disk.image());
    }
    twin.holdsGroup = original.holdsGroup;
    images.put(twin, new ArrayList<>());
    servers.add(twin);
    twin.start(false);
    trace("twin of " + original.name);
  }

  /** Either machine may be the one that stays. */
  private void endTwins() {
    Server ended = twin;
    if (ended != null) {
      twin = null;
      servers.remove(ended);
      ended.stop(MemoryDisk::crash);
      Server original = server(ended.name);
      MemoryDisk left = ended.disk;
      if (random.nextInt(3) > 0) {
        original.holdsGroup = true;
        left = original.moveTo(left);
      }
      oldMachines.get(ended.name).add(left);
      trace("no more twin of " + original.name);
    }
  }

  private boolean hasTwin(Server server) {
    return twin != null && twin.name.equals(server.name);
  }

  @Override
  Server route(Server from, String to) {
    boolean toTwin = twin != null && twin.name.equals(to) && sendersToTwin.contains(from.name);
    return toTwin ? twin : server(to);
  }

  /** At most a minority is damaged at once. A disk stays damaged until its replica is proven. */
  private boolean mayDamage(Server victim) {
    int allowed = Math.min(initialMembers.size(), latest.voters().size()) / 2;
    return damaged.contains(victim) || damaged.size() < allowed;
  }

  private void damage(Server victim) {
    if (!mayDamage(victim)) {
      return;
    }
    count("damaged disks");
    damaged.add(victim);
    List<Image> past = images.get(victim);
    Image old = past.get(past.size() - 1 - random.nextInt(Math.min(past.size(), 3)));
    Image current = victim.disk.image();
    past.add(current);
    int kind = random.nextInt(8);
    trace("damage " + kind + " to " + victim.name);
    victim.stop(
        switch (kind) {
          case 0, 1 -> MemoryDisk::wipe;
          case 2 ->
              scheduler.micros() % 2 == 0 ? MemoryDisk::corruptLog : MemoryDisk::loseReplacements;
          case 3 -> disk -> disk.restore(current.withStateOf(old));
          case 4 -> disk -> disk.restore(old.withStateOf(current));
          default -> disk -> disk.restore(old);
        });
    if (random.nextInt(4) == 0) {
      victim.disk.cutPower();
    }
  }

  @Override
  void onStopped(Server server) {
    count("crashes");
    scheduler.after(
        1 + random.nextInt(random.nextInt(4) == 0 ? 3000 : 60),
        () -> {
          if (!server.isUp() && servers.contains(server)) {
            server.slowness = !healed && random.nextInt(3) == 0 ? 4 : 1;
            server.start(false);
          }
        });
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    if (cutLinks.contains(from.name + to.name) || (!healed && random.nextInt(100) < 2)) {
      return;
    }
    for (int copies = random.nextInt(100) == 0 ? 2 : 1; copies > 0; copies--) {
      boolean slow = !healed && random.nextInt(100) < slowPercent;
      scheduler.afterMicros(100 + random.nextInt(slow ? 1_600_000 : 2000), deliver);
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
