package dev.fermata.verification.simulation.faults;

import dev.fermata.core.port.Formats;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.SimulatedCluster;
import java.util.stream.IntStream;

/**
 * An operator who upgrades the nodes one by one, and does not wait for the faults to end. It may
 * first try the release on one node, and go back.
 */
public final class RollingUpgrade {
  private static final int NEXT = Formats.NEWEST + 1;
  private static final int SEEDS_FOR_EACH_UPGRADE = 6;

  /** For how long after the faults the releases may stay mixed. */
  private static final int MAX_DELAY_MILLIS = 5_000;

  private final SimulatedCluster fleet;
  private final Clients clients;

  public RollingUpgrade(SimulatedCluster fleet, Clients clients) {
    this.fleet = fleet;
    this.clients = clients;
  }

  public static boolean isPartOf(long seed) {
    return Math.floorMod(seed, SEEDS_FOR_EACH_UPGRADE) == SEEDS_FOR_EACH_UPGRADE - 1;
  }

  public void beginWithin(int millis) {
    var random = SeededRandom.of(fleet.world);
    var nodes = random.shuffled(fleet.all());
    int trial = nodes.size() > 1 && random.chance(0.5) ? 2 : 0;
    int[] times =
        IntStream.range(0, trial + nodes.size() - 1)
            .map(_ -> random.between(0, millis))
            .sorted()
            .toArray();
    for (int step = 0; step < times.length; step++) {
      var node = nodes.get(Math.max(0, step - trial));
      int format = step == trial - 1 ? Formats.NEWEST : NEXT;
      clients.later("an upgrade", times[step] + step, () -> install(node, format));
    }
    int end = millis + times.length + random.between(0, MAX_DELAY_MILLIS);
    clients.later("the end of the upgrade", end, this::finish);
  }

  private void install(Computer node, int format) {
    fleet.releases.install(node.id, format);
    restartIfOutdated(node);
  }

  private void finish() {
    fleet.releases.installEverywhere(NEXT);
    fleet.all().forEach(this::restartIfOutdated);
  }

  /** A node that is down gets its release at its next start. */
  private void restartIfOutdated(Computer node) {
    int format = fleet.releases.of(node.id);
    if (node.isUp() && node.format() != format) {
      var what = "%s restarts with format %d".formatted(node, format);
      long now = fleet.world.micros();
      fleet.world.trace(() -> what);
      fleet.world.record(new Event.Fault(Event.Fault.Kind.CRASH, what, now, now + 1));
      node.crash();
      node.start();
    }
  }
}
