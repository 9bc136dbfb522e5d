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
 * A minority dies or its disks hang, and never recovers. The others go through what the manual says
 * needs no operator, and must all count again after each step. The other walks demand progress only
 * once every node is back, when a unanimous vote ends any wait.
 */
final class MajorityWalk extends World {
  private static final int STEPS = 8;
  private static final int PATIENCE_MILLIS = 60_000;

  private final List<Server> gone = new ArrayList<>();
  private final List<String> target = new ArrayList<>(initialMembers);

  /** The machine that each node's volume was on before, which has not rebooted since. */
  private final Map<Server, MemoryDisk> earlierMachines = new HashMap<>();

  private boolean reportsAbsent;

  MajorityWalk(long seed, int size, Settings settings) {
    super(seed, size, 1, settings);
    store = random.nextBoolean() ? new SlowStore(this) : null;
  }

  Set<String> run() {
    servers.forEach(server -> server.start(initialMembers.contains(server.name)));
    steer();
    runFor(3000);
    loseAMinority();
    for (int i = 0; i < STEPS && failures.isEmpty(); i++) {
      int choice = random.nextInt(6);
      trace("step " + choice);
      switch (choice) {
        case 0, 1 -> restart(some(sound().size()));
        case 2, 3 -> evictAsManyAsMayBe();
        case 4 -> cutPowerDuringAStop();
        default -> giveUpOnTheGone();
      }
      demandProgress();
    }
    return failures;
  }

  private void loseAMinority() {
    gone.addAll(some(target.size() / 2));
    for (Server server : gone) {
      if (random.nextBoolean()) {
        server.stop(MemoryDisk::wipe);
      } else {
        server.disk.setHangs(true);
      }
    }
    demandProgress();
  }

  private void restart(List<Server> chosen) {
    stop(chosen);
    Collections.shuffle(chosen, random);
    for (Server server : chosen) {
      server.start(false);
      runFor(random.nextInt(1500));
    }
  }

  /** Without a token store, an evicted node is admitted by a majority of the others. */
  private void evictAsManyAsMayBe() {
    if (store != null) {
      evict(some(sound().size()));
    } else if (sound().size() - 1 > target.size() / 2) {
      evict(some(1));
    }
  }

  private void evict(List<Server> chosen) {
    stop(chosen);
    if (store != null && random.nextBoolean()) {
      store.mounted = false;
    }
    for (Server server : chosen) {
      MemoryDisk machine =
          earlierMachines.getOrDefault(server, new MemoryDisk(scheduler.newRandom()));
      machine.restore(server.disk.image());
      earlierMachines.put(server, server.moveTo(machine));
      runFor(random.nextInt(1500));
    }
    if (store != null) {
      store.mounted = true;
    }
  }

  private void cutPowerDuringAStop() {
    List<Server> sound = sound();
    if (sound.size() > 3) {
      stop(sound.subList(0, 1));
      sound.getLast().restart(MemoryDisk::cutPower);
      runFor(random.nextInt(1500));
      sound.getFirst().start(false);
    }
  }

  /** The spare takes the place of one, or the group goes on without them. */
  private void giveUpOnTheGone() {
    reportsAbsent = true;
    if (random.nextBoolean()) {
      Collections.replaceAll(target, gone.getFirst().name, servers.getLast().name);
    }
    runFor(random.nextInt(20_000));
  }

  private void stop(List<Server> chosen) {
    if (store != null && random.nextBoolean()) {
      store.losesAnswers = true;
      scheduler.after(random.nextInt(1000), () -> store.losesAnswers = false);
    }
    for (Server server : chosen) {
      trace("stop " + server.name);
      server.stopCleanly(MemoryDisk::crash);
      runFor(random.nextInt(random.nextBoolean() ? 10 : 3000));
    }
    runUntil(() -> chosen.stream().noneMatch(Server::isUp), PATIENCE_MILLIS);
  }

  private void demandProgress() {
    long goal = highestSeen + 1;
    List<Server> sound = sound();
    if (!runUntil(
        () ->
            sound.stream()
                .allMatch(
                    it ->
                        it.isProven()
                            && it.hashMachine.count() >= goal
                            && it.report().voters().contains(it.name)),
        PATIENCE_MILLIS)) {
      fail("a sound majority waits");
    }
  }

  /** The members that are not gone, in a random order. */
  private List<Server> sound() {
    var sound = new ArrayList<>(target.stream().map(this::server).toList());
    sound.removeAll(gone);
    Collections.shuffle(sound, random);
    return sound;
  }

  private List<Server> some(int atMost) {
    return sound().subList(0, 1 + random.nextInt(atMost));
  }

  /** Plays the control group and the clients. */
  private void steer() {
    scheduler.after(100, this::steer);
    leaders().forEach(leader -> leader.loop.soon(() -> request(leader)));
  }

  private void request(Server leader) {
    if (leader.leads()) {
      leader.hashMachine.log.moveTo(target);
      gone.stream()
          .filter(it -> reportsAbsent && leader.report().voters().contains(it.name))
          .limit(1)
          .forEach(it -> leader.hashMachine.log.noteDown(it.name));
      leader.hashMachine.write(random.nextInt(60), 8);
    }
  }

  @Override
  void carry(Server from, Server to, Envelope envelope, Runnable deliver) {
    scheduler.afterMicros(100 + random.nextInt(2000), deliver);
  }
}
