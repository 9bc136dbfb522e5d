package dev.fermata.replication;

import dev.fermata.replication.host.Settings;
import dev.fermata.replication.memory.MemoryDisk;
import dev.fermata.replication.memory.MemoryDisk.Image;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A random walk of a group of three through clean stops, absences and changes of machine. The
 * {@link Simulation} has these too, but amid so many short faults that it seldom completes the five
 * or six steps that a mistake in them needs. Here each step is given time to take effect.
 */
final class MachineWalk extends World {
  private static final int STEPS = 60;

  private final Map<Server, List<Image>> images = new HashMap<>();
  private final Map<Server, List<MemoryDisk>> oldMachines = new HashMap<>();
  private final boolean reportsAbsent = random.nextBoolean();
  private Server cutOff;

  /** The one node whose disk may be out of date. */
  private Server suspect;

  private boolean cutsOffNextChange;
  private boolean healed;

  MachineWalk(long seed, Settings settings) {
    super(seed, 3, 0, settings);
    store = seed % 3 == 0 ? null : new SlowStore(this);
  }

  Set<String> run() {
    for (Server server : servers) {
      images.put(server, new ArrayList<>(List.of(Image.EMPTY)));
      oldMachines.put(server, new ArrayList<>());
      server.start(true);
    }
    steer();
    runFor(2000);
    for (int i = 0; i < STEPS && failures.isEmpty(); i++) {
      step(pick(servers));
      runFor(random.nextInt(4) == 0 ? random.nextInt(300) : 2500);
    }
    healed = true;
    cutOff = null;
    long goal = highestSeen + 1;
    if (!runUntil(() -> isWhole(goal), 60_000) && failures.isEmpty()) {
      fail("never whole again");
    }
    return failures;
  }

  private void step(Server server) {
    int choice = random.nextInt(10);
    trace("step " + choice + " on " + server.name);
    if (choice < 4) {
      cutOff = random.nextInt(3) == 0 ? null : server;
      cutsOffNextChange = random.nextInt(3) == 0;
    } else if (choice < 6) {
      server.stopCleanly(MemoryDisk::crash);
      runUntil(() -> !server.isUp(), 4000);
      images.get(server).add(server.disk.image());
      server.restart(random.nextBoolean() ? MemoryDisk::cutPower : MemoryDisk::crash);
    } else if (choice < 7) {
      server.restart(MemoryDisk::cutPower);
    } else {
      changeMachine(suspect == null ? server : suspect);
    }
  }

  /**
   * Moves a node to another machine. Often another node is then cut off instead of the one that
   * lags.
   */
  private void changeMachine(Server server) {
    suspect = server;
    var old = oldMachines.get(server);
    if (!old.isEmpty() && random.nextInt(3) == 0) {
      old.add(server.moveTo(old.removeLast()));
    } else {
      var past = images.get(server);
      old.add(server.replaceMachine(past.get(Math.max(0, past.size() - 1 - random.nextInt(2)))));
    }
    if (cutOff != null && random.nextBoolean()) {
      cutOff = pick(servers.stream().filter(s -> s != server && s != cutOff).toList());
    }
  }

  private boolean isWhole(long goal) {
    return servers.stream()
        .allMatch(
            s -> s.isProven() && s.hashMachine.count() >= goal && s.report().voters().size() == 3);
  }

  /** Plays the control group and the clients. */
  private void steer() {
    scheduler.after(100, this::steer);
    if (suspect != null && suspect.isProven() && !suspect.isSuperseded()) {
      suspect = null;
    }
    if (healed) {
      trustWhenAsked(server -> server != suspect);
    }
    leaders().forEach(leader -> leader.loop.soon(() -> request(leader)));
  }

  private void request(Server leader) {
    if (leader.leads()) {
      leader.hashMachine.log.moveTo(initialMembers);
      if (reportsAbsent && cutOff != null) {
        leader.hashMachine.log.noteDown(cutOff.name);
      }
      leader.hashMachine.write(random.nextInt(60), 8);
      leader.hashMachine.read();
    }
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    if (cutsOffNextChange
        && !healed
        && envelope.getAppend().getEntriesList().stream().anyMatch(Entry::hasMembers)) {
      cutsOffNextChange = false;
      cutOff = from;
    }
    if (from != cutOff && to != cutOff) {
      scheduler.afterMicros(100 + random.nextInt(2000), deliver);
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
