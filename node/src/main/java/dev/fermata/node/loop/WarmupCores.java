package dev.fermata.node.loop;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Keeps a node that warms up to its share of the machine's cores, once a neighbour is busy.
 * Compilers, the warm-up and a log to catch up on would take twice that share, just when the
 * neighbours carry this node's load too. See journal/restarts-and-deaths.md.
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

  /** It is repeated, since new threads appear, and neighbours pin their lanes to other cores. */
  private void step() throws IOException {
    isConfined = isConfined || machine.isAnyNodeBusy();
    if (isConfined) {
      var allowed = machine.allowedCores();
      var unclaimed = machine.unclaimed(allowed);
      machine.place(List.of(), shareOf(unclaimed.size() < share ? allowed : unclaimed));
    }
  }

  private Set<Integer> shareOf(Set<Integer> cores) {
    return cores.stream().sorted().limit(share).collect(Collectors.toSet());
  }
}
