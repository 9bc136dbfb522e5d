package dev.fermata.lane;

import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Router;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Tells a node's JIT warm-up to give way once one lane always has real work waiting, as when a
 * whole cluster starts under load. A node that returns to a warm cluster goes on warming up, since
 * the others do its work meanwhile.
 */
final class WarmupWatch {
  /** A second. A single request does not take this long, even on cold code. */
  private static final int BUSY_TICKS = 10;

  private final NodeState nodeState;
  private final Router router;
  private final Loop loop;
  private final BooleanSupplier workWaits;
  private final Runnable giveWay;
  private int busyTicks;

  WarmupWatch(
      NodeState nodeState, Router router, Loop loop, BooleanSupplier workWaits, Runnable giveWay) {
    this.nodeState = nodeState;
    this.router = router;
    this.loop = loop;
    this.workWaits = workWaits;
    this.giveWay = giveWay;
  }

  /** Checks now, and again at each tick for as long as the warm-up lasts. */
  void check() {
    busyTicks = workWaits.getAsBoolean() && !othersDoTheWork() ? busyTicks + 1 : 0;
    if (busyTicks > BUSY_TICKS) {
      giveWay.run();
    } else if (nodeState.isWarming()) {
      loop.after(ControlTimings.TICK_MILLIS, this::check);
    }
  }

  private boolean othersDoTheWork() {
    return !anotherNodeIsStarting()
        && IntStream.range(0, router.view().getGroupsCount())
            .noneMatch(group -> router.leads(group) || router.isLeaderless(group));
  }

  private boolean anotherNodeIsStarting() {
    return router.view().getNodesList().stream()
        .anyMatch(
            it -> it.getUp() && it.getWarming() && !it.getId().equals(router.self().getNode()));
  }
}
