package dev.fermata.lane;

import dev.fermata.core.cluster.NodeState;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Tells a node's JIT warm-up to give way once one lane always has real work waiting, as when a
 * whole cluster starts under load. A node that returns to a warm cluster goes on warming up, since
 * the others do its work meanwhile.
 */
final class WarmupWatch {
  /** A single request does not take this long, even on cold code. */
  private static final long BUSY_MILLIS = 1_000;

  private final NodeState nodeState;
  private final Router router;
  private final Loop loop;
  private final BooleanSupplier workWaits;
  private final Runnable giveWay;
  private long idleAtMillis;

  WarmupWatch(
      NodeState nodeState, Router router, Loop loop, BooleanSupplier workWaits, Runnable giveWay) {
    this.nodeState = nodeState;
    this.router = router;
    this.loop = loop;
    this.workWaits = workWaits;
    this.idleAtMillis = loop.millis();
    this.giveWay = giveWay;
  }

  /** Checks now, and again at each tick for as long as the warm-up lasts. */
  void check() {
    long now = loop.millis();
    if (!workWaits.getAsBoolean()) {
      idleAtMillis = now;
    }
    if (now - idleAtMillis > BUSY_MILLIS && (leadsAShard() || anotherNodeIsStarting())) {
      giveWay.run();
    } else if (nodeState.isWarming()) {
      loop.after(ControlTimings.TICK_MILLIS, this::check);
    }
  }

  private boolean leadsAShard() {
    return IntStream.range(0, Groups.shardGroupCount(router.view()))
        .map(Groups::ofShard)
        .anyMatch(router::leads);
  }

  private boolean anotherNodeIsStarting() {
    return router.view().getNodesList().stream()
        .anyMatch(
            it -> it.getUp() && it.getWarming() && !it.getId().equals(router.self().getNode()));
  }
}
