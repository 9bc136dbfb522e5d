package dev.fermata.replication;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Like the {@link MachineWalk}, but servers that stop stay down, several at a time. So it reaches
 * proxies, survivors and tokens in the store, and then confronts them with old machines.
 */
final class EvictionWalk extends World {
  private static final int STEPS = 80;

  private final Map<Server, List<Image>> images = new HashMap<>();
  private final Map<Server, List<MemoryDisk>> oldMachines = new HashMap<>();
  private final boolean reportsAbsent = random.nextInt(3) > 0;

  /** These reach only each other. */
  private final Set<Server> cutOff = new LinkedHashSet<>();

  /** The minority whose disks may be out of date. */
  private final Set<Server> suspects = new LinkedHashSet<>();

  /** Gets all messages but those with entries, so it can vote while it lags. */
  private Server starved;

  private final List<String> target = new ArrayList<>(initialMembers);
  private boolean cutsAtNextChange;
  private boolean healed;

  /** With spares, the group is also moved from one server to another. */
  EvictionWalk(long seed, int size, int spares, Settings settings) {
    super(seed, size, spares, settings);
    store = random.nextInt(5) > 1 ? new SlowStore(this) : null;
  }

  Set<String> run() {
    for (Server server : servers) {
      images.put(server, new ArrayList<>(List.of(Image.EMPTY)));
      oldMachines.put(server, new ArrayList<>());
      server.start(initialMembers.contains(server.name));
    }
    steer();
    runFor(2000);
    for (int i = 0; i < STEPS && failures.isEmpty(); i++) {
      step(pick(servers));
      runFor(random.nextInt(3) == 0 ? random.nextInt(300) : 2500);
    }
    heal();
    long goal = highestSeen + 1;
    if (!runUntil(() -> isWhole(goal), 60_000) && failures.isEmpty()) {
      fail("never whole again");
    }
    return failures;
  }

  private void step(Server server) {
    if (!target.contains(server.name) && random.nextInt(3) == 0) {
      target.set(random.nextInt(target.size()), server.name);
    }
    int choice = random.nextInt(24);
    trace("step " + choice + " on " + server.name);
    if (choice < 4) {
      cutAnew();
      cutsAtNextChange = random.nextInt(4) == 0;
    } else if (choice < 6) {
      cutOff.clear();
      starved = random.nextInt(3) == 0 ? server : null;
    } else if (choice < 10) {
      server.stopCleanly(MemoryDisk::crash);
    } else if (choice < 11) {
      server.stop(MemoryDisk::cutPower);
    } else if (choice < 18) {
      bringOneBack();
    } else if (choice < 22) {
      changeMachine(suspects.size() < target.size() / 2 ? server : pick(List.copyOf(suspects)));
    } else if (choice < 23 && store != null) {
      store.reachable = random.nextInt(4) > 0;
      store.losesAnswers = random.nextInt(4) == 0;
      store.maxDelayMillis = random.nextBoolean() ? 20 : 4000;
    } else {
      runFor(9000);
    }
  }

  private void cutAnew() {
    cutOff.clear();
    while (cutOff.size() < servers.size() / 2) {
      cutOff.add(pick(servers));
    }
  }

  private void bringOneBack() {
    var down = servers.stream().filter(server -> !server.isUp()).toList();
    if (!down.isEmpty()) {
      Server server = pick(down);
      images.get(server).add(server.disk.image());
      server.restart(random.nextInt(4) > 0 ? MemoryDisk::cutPower : MemoryDisk::crash);
    }
  }

  /** The new machine often finds itself among those who know nothing of the last one. */
  private void changeMachine(Server server) {
    suspects.add(server);
    var old = oldMachines.get(server);
    var past = images.get(server);
    if (!old.isEmpty() && random.nextBoolean()) {
      old.add(server.moveTo(old.removeLast()));
    } else {
      past.add(server.disk.image());
      old.add(server.replaceMachine(past.get(Math.max(0, past.size() - 1 - random.nextInt(3)))));
    }
    if (!cutOff.isEmpty() && random.nextBoolean() && !cutOff.remove(server)) {
      cutOff.add(server);
    }
  }

  private void heal() {
    healed = true;
    cutOff.clear();
    starved = null;
    servers.stream().filter(server -> !server.isUp()).forEach(server -> server.start(false));
  }

  @Override
  void onStopped(Server server) {
    if (healed) {
      scheduler.after(1, () -> server.start(false));
    }
  }

  private boolean isWhole(long goal) {
    return target.stream()
        .map(this::server)
        .allMatch(
            s ->
                s.isProven()
                    && s.hashMachine.count() >= goal
                    && Set.copyOf(s.report().voters()).equals(Set.copyOf(target)));
  }

  /** Plays the control group and the clients. */
  private void steer() {
    scheduler.after(100, this::steer);
    if (healed && awaitsTheLastMove()) {
      store.tellsOfMoves = true;
    }
    if (healed) {
      trustWhenAsked(server -> !suspects.contains(server));
    }
    suspects.removeIf(server -> server.isProven() && !server.isSuperseded());
    leaders().forEach(leader -> leader.loop.soon(() -> request(leader)));
  }

  private void request(Server leader) {
    if (!leader.leads()) {
      return;
    }
    leader.hashMachine.log.moveTo(List.copyOf(target));
    for (Server other : servers) {
      if (reportsAbsent && !(other.isUp() && areLinked(leader, other))) {
        leader.hashMachine.log.noteDown(other.name);
      }
    }
    leader.hashMachine.write(random.nextInt(60), 8);
    leader.hashMachine.read();
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    var entries = envelope.getAppend().getEntriesList();
    if (cutsAtNextChange
        && !healed
        && entries.stream().anyMatch(entry -> entry.hasMembers() || entry.hasSurvivors())) {
      cutsAtNextChange = false;
      cutAnew();
    }
    if (areLinked(from, to) && (to != starved || entries.isEmpty())) {
      scheduler.afterMicros(100 + random.nextInt(2000), deliver);
    }
  }

  private boolean areLinked(Server one, Server other) {
    return cutOff.contains(one) == cutOff.contains(other);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
