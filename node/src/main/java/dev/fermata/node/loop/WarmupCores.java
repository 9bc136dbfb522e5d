package dev.fermata.node.loop;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Keeps a node that warms up to its share of the machine's cores, once a busy neighbour has pinned
 * its lanes. Compilers, the warm-up and a log to catch up on would take twice that share, just when
 * the neighbours carry this node's load too. See journal/restarts-and-deaths.md.
 */
final class WarmupCores {
  private static final Duration PERIOD = Duration.ofMillis(250);

  private final LanePinning.Machine machine;
  private final int share;
  private boolean isConfined;

  WarmupCores(LanePinning.Machine machine, int share) {
    this.machine = machine;
    this.share = share;
  }

  /** Blocks for as long as the node warms up, and then gives it all cores again. */
  void confineWhile(BooleanSupplier warmsUp) throws IOException, InterruptedException {
    try {
      while (warmsUp.getAsBoolean()) {
        step();
        Thread.sleep(PERIOD);
      }
    } finally {
      if (isConfined) {
        machine.place(List.of(), machine.allowedCores());
      }
    }
  }

  /** The node stays confined when its neighbours unpin, since they are likely to be busy still. */
  private void step() throws IOException {
    var allowed = machine.allowedCores();
    var unclaimed = machine.unclaimed(allowed);
    isConfined |= unclaimed.size() < allowed.size();
    if (isConfined) {
      machine.place(List.of(), unclaimed.isEmpty() ? allowed : shareOf(unclaimed));
    }
  }

  private Set<Integer> shareOf(Set<Integer> cores) {
    return cores.stream().sorted().limit(share).collect(Collectors.toSet());
  }
}
