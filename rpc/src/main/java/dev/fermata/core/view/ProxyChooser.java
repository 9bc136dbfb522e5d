package dev.fermata.core.view;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a lane asks all of the counter's voters for positions, or one voter as its proxy.
 * A proxy combines the requests of many lanes. That costs a round trip, so it is used only while
 * the counter is busy: each voter would otherwise get a packet for nearly every commit of the
 * cluster. A lane sees how busy the counter is from the positions that it gets.
 *
 * <p>A request is served by the proxy's lane of the same number, and each such lane keeps asking
 * all voters, however few requests it has. So the lanes of one number share as few proxies as the
 * counter's rate allows.
 */
final class ProxyChooser {
  /** A proxy gets this many times the usual wait, before the lane asks all voters itself. */
  private static final int PATIENCE_FACTOR = 4;

  /** How much the latest wait counts in the moving average. */
  private static final double WEIGHT = 0.05;

  /** How many positions a second one lane of a proxy is to serve. */
  private static final int POSITIONS_FOR_A_LANE = 4_000;

  private final String self;
  private final int lane;
  private final int spread;
  private final Loop loop;
  private final ControlTimings timings;

  private View view = View.getDefaultInstance();
  private List<String> proxies = List.of();
  private int lanes = 1;
  private int turn;
  private long lateAtMillis;
  private double perSecond;

  private Position windowStart = Position.getDefaultInstance();
  private long windowStartMillis;
  private boolean counterIsBusy;
  private double usualWaitMillis;

  ProxyChooser(String self, int lane, Loop loop) {
    this.self = self;
    this.loop = loop;
    this.timings = loop.timings().control();
    this.lane = lane;
    this.spread = Groups.shardOf(self, Integer.MAX_VALUE);
  }

  /** The voter to ask, or null if the lane should ask them all. */
  @Nullable String choose(View newest) {
    if (!counterIsBusy) {
      return null;
    }
    if (view != newest) {
      view = newest;
      proxies = proxiesIn(newest);
      lanes = Math.max(1, Views.node(newest, self).map(NodeInfo::getLanes).orElse(1));
    }
    var proxy = current();
    return self.equals(proxy) ? null : proxy;
  }

  long patienceMillis() {
    long patience =
        Math.max(timings.minProxyPatienceMillis, (long) (PATIENCE_FACTOR * usualWaitMillis));
    return Math.min(patience, timings.positionResendMillis);
  }

  /** Moves on to the next voter, unless an earlier request that was late has done so already. */
  void onLate(String proxy) {
    if (proxy.equals(current())) {
      turn++;
      lateAtMillis = loop.millis();
    }
  }

  /** Records a finished request: where the counter stood, and how long that took to learn. */
  void onFinished(Position reached, long waitMillis) {
    usualWaitMillis += WEIGHT * (Math.min(waitMillis, 2 * patienceMillis()) - usualWaitMillis);
    long millis = loop.millis() - windowStartMillis;
    if (millis < timings.counterRateMillis) {
      return;
    }
    if (reached.getTerm() == windowStart.getTerm()) {
      perSecond = 1_000.0 * (reached.getCounter() - windowStart.getCounter()) / millis;
      counterIsBusy = perSecond >= timings.busyCounterPerSecond;
    }
    if (loop.millis() - lateAtMillis >= timings.avoidProxyMillis) {
      turn = 0;
    }
    windowStart = reached;
    windowStartMillis = loop.millis();
  }

  private @Nullable String current() {
    if (proxies.isEmpty()) {
      return null;
    }
    long wanted = (long) Math.ceil(perSecond / POSITIONS_FOR_A_LANE / lanes);
    int shared = Math.clamp(wanted, 1, proxies.size());
    return proxies.get(Math.floorMod(lane * shared + spread % shared + turn, proxies.size()));
  }

  /**
   * A voter uses no proxy unless voters are a small part of the cluster. The control leader is
   * none, since it has every node's heartbeats.
   */
  private List<String> proxiesIn(View view) {
    var control = view.getGroups(Groups.CONTROL);
    if (control.getReplicasList().contains(self)
        && view.getNodesCount() <= 2 * control.getReplicasCount()) {
      return List.of();
    }
    return control.getReplicasList().stream()
        .filter(voter -> !voter.equals(control.getPreferredLeader()))
        .filter(
            voter ->
                Views.node(view, voter)
                    .filter(Views::isInService)
                    .filter(node -> Views.isInPreferredZone(view, node))
                    .isPresent())
        .toList();
  }
}
