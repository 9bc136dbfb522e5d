package dev.fermata.replication;

import dev.fermata.core.port.Formats;
import dev.fermata.replication.memory.MemoryDisk;
import java.util.List;

/**
 * An operator who upgrades during a simulation's faults. It tries the next release on one server
 * and goes back, a few times. It then upgrades some of the servers, and perhaps none or all.
 */
final class UpgradeWalk {
  private static final int NEXT = Formats.NEWEST + 1;

  private final World world;

  UpgradeWalk(World world, int millis) {
    this.world = world;
    var servers = List.copyOf(world.servers);
    int first = world.random.nextInt(world.initialMembers.size());
    int tries = world.random.nextInt(3);
    int upgrades = world.random.nextInt(servers.size() + 1);
    int[] times = world.random.ints(2L * tries + upgrades, 0, millis).sorted().toArray();
    for (int step = 0; step < times.length; step++) {
      int upgraded = step - 2 * tries;
      Server server = servers.get((first + Math.max(0, upgraded)) % servers.size());
      int format = upgraded < 0 && step % 2 == 1 ? Formats.NEWEST : NEXT;
      world.scheduler.after(times[step], () -> restart(server, format));
    }
  }

  private void restart(Server server, int format) {
    world.trace(server.name + " gets format " + format);
    world.count(format == NEXT ? "upgrades" : "downgrades");
    server.format = format;
    server.stop(MemoryDisk::crash);
  }

  void finish() {
    world.servers.stream().filter(it -> it.format < NEXT).forEach(it -> restart(it, NEXT));
  }

  /** Replicas that were upgraded at different indexes must come to hold the same bytes. */
  void demandOneState(List<String> voters) {
    var servers = voters.stream().map(world::server).toList();
    if (world.savesAlike && world.failures.isEmpty()) {
      for (int waited = 0; !haveOneState(servers); waited += 500) {
        if (waited > 60_000) {
          world.fail("the states never became equal");
          return;
        }
        world.runFor(500);
      }
    }
  }

  private static boolean haveOneState(List<Server> servers) {
    return servers.stream().map(it -> it.hashMachine.shadows()).distinct().count() == 1;
  }
}
