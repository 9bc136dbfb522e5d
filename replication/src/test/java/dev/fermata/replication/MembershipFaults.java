package dev.fermata.replication;

import dev.fermata.core.port.Log;
import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Random faults that are timed to changes of members. Those of the {@link Simulation} are short and
 * untimed, and so never leave a replica behind for a whole move. Here some servers are cut off just
 * as a change is sent. They return when others have damaged disks and the up-to-date ones are away.
 */
final class MembershipFaults extends World {
  private static final int ROUNDS = 6;

  private final Set<Server> isolated = new HashSet<>();
  private final Set<Server> damaged = new HashSet<>();
  private final Map<Server, List<Image>> images = new HashMap<>();
  private List<String> wanted = initialMembers;
  private Log.Report latest =
      new Log.Report(0, null, initialMembers, List.of(), true, true, 0, "", "", Map.of());

  /** How many more changes of members pass before some servers are cut off. */
  private int changesUntilCutOff = -1;

  private long lastChange;

  MembershipFaults(long seed, int size, Settings settings) {
    super(seed, size, 2, settings);
    savesAlike = seed % 2 == 0;
    store = new SlowStore(this);
  }

  Set<String> run() {
    for (Server server : servers) {
      images.put(server, new ArrayList<>(List.of(Image.EMPTY)));
      server.holdsGroup = initialMembers.contains(server.name);
      server.start(true);
    }
    steer();
    runFor(2000);
    for (int round = 0; round < ROUNDS && failures.isEmpty(); round++) {
      List<String> before = wanted;
      moveWithCutOff(before);
      if (random.nextBoolean()) {
        moveBack(before);
      }
      reconnectAmongDamagedDisks(before);
      heal();
    }
    return failures;
  }

  private void moveWithCutOff(List<String> before) {
    Server leaver = server(pick(wanted));
    changesUntilCutOff = random.nextInt(4);
    replace(leaver, pick(spares()));
    if (random.nextInt(3) == 0) {
      isolated.add(leaver);
    }
    for (int moves = 1 + random.nextInt(3); moves > 0; moves--) {
      servers.forEach(server -> images.get(server).add(server.disk.image()));
      runUntil(this::hasArrived, 12_000);
      runFor(300);
      if (moves > 1) {
        moveBack(before);
      }
    }
    changesUntilCutOff = -1;
  }

  /** Begins another move, if the last is over; to a server that has just left, if there is one. */
  private void moveBack(List<String> before) {
    if (hasArrived()) {
      var left = spares().stream().filter(spare -> before.contains(spare.name)).toList();
      replace(server(pick(wanted)), pick(left.isEmpty() ? spares() : left));
    }
  }

  /**
   * Reconnects the isolated servers, damages a minority, and isolates a random set of the others.
   */
  private void reconnectAmongDamagedDisks(List<String> before) {
    List<Server> awake = servers.stream().filter(server -> !isolated.contains(server)).toList();
    isolated.clear();
    boolean newcomersAway = random.nextBoolean();
    awake.stream()
        .filter(server -> newcomersAway ? !before.contains(server.name) : random.nextInt(3) == 0)
        .forEach(isolated::add);
    while (damaged.size() < initialMembers.size() / 2) {
      damage(pick(awake));
    }
    servers.stream()
        .filter(_ -> random.nextInt(5) == 0)
        .forEach(server -> server.restart(MemoryDisk::cutPower));
    runFor(6000);
  }

  private void damage(Server victim) {
    List<Image> past = images.get(victim);
    Image old =
        random.nextInt(4) == 0
            ? Image.EMPTY
            : past.get(Math.max(0, past.size() - 1 - random.nextInt(3)));
    trace("damage " + victim.name);
    damaged.add(victim);
    victim.stop(disk -> disk.restore(old));
    victim.restart(random.nextBoolean() ? MemoryDisk::cutPower : MemoryDisk::crash);
  }

  private void heal() {
    trace("heal");
    isolated.clear();
    long goal = highestSeen + 1;
    if (!runUntil(() -> isWhole(goal), 60_000) && failures.isEmpty()) {
      trace("stuck");
      fail("never whole again");
    }
    runFor(300);
    damaged.clear();
  }

  private boolean isWhole(long goal) {
    return hasArrived()
        && wanted.stream()
            .map(this::server)
            .allMatch(s -> s.isProven() && s.hashMachine.count() >= goal);
  }

  private boolean hasArrived() {
    return Set.copyOf(latest.voters()).equals(Set.copyOf(wanted)) && latest.learners().isEmpty();
  }

  private void replace(Server leaver, Server newcomer) {
    wanted = wanted.stream().map(name -> name.equals(leaver.name) ? newcomer.name : name).toList();
    trace("wanted " + wanted);
  }

  private List<Server> spares() {
    return servers.stream().filter(server -> !wanted.contains(server.name)).toList();
  }

  /** Plays the control group and the clients. */
  private void steer() {
    scheduler.after(50, this::steer);
    for (Server server : servers) {
      if (server.hashMachine != null && server.report().appliedIndex() > latest.appliedIndex()) {
        latest = server.report();
      }
    }
    servers.forEach(server -> server.loop.soon(() -> obey(server)));
  }

  private void obey(Server server) {
    if (wanted.contains(server.name) && !server.holdsGroup) {
      server.open(false);
    } else if (server.leads()) {
      server.hashMachine.log.moveTo(wanted);
      server.hashMachine.write(random.nextInt(60), 8);
      server.hashMachine.read();
    } else if (server.holdsGroup
        && !wanted.contains(server.name)
        && hasArrived()
        && !isolated.contains(server)) {
      server.retire();
    }
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    var append = envelope.getAppend();
    long last = append.getPriorIndex() + append.getEntriesCount();
    if (last > lastChange && append.getEntriesList().stream().anyMatch(Entry::hasMembers)) {
      lastChange = last;
      if (changesUntilCutOff-- == 0) {
        for (int i = random.nextInt(initialMembers.size() / 2); i >= 0; i--) {
          isolated.add(server(pick(latest.voters())));
        }
        trace("cut off");
      }
    }
    if (!isolated.contains(from) && !isolated.contains(to)) {
      scheduler.afterMicros(100 + random.nextInt(2000), deliver);
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
