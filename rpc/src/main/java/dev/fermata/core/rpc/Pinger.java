package dev.fermata.core.rpc;

import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.port.timing.DetectorTimings;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Ping;
import dev.fermata.core.schema.Stopping;
import dev.fermata.core.schema.View;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One lane's part in the node's {@link FailureDetector}: it sends and answers the pings. Nodes that
 * share a group with this one are pinged continuously, by the lanes in rotation. Any other node is
 * pinged only while this lane depends on it, so the cost does not grow with the cluster.
 */
public final class Pinger {

  /**
   * A gateway has long polls open at every home. Beyond this many such nodes, each is left alone
   * for longer, or the pings would grow with the square of the cluster. A new leader announces
   * itself, so only a broken link is noticed later.
   */
  private static final int FEW_NODES = 16;

  private static final int MAX_STRETCH = 4;

  /** When and why this lane last depended on a node. */
  private final class Interest {
    long watchedAt = -timings.interestTicks - 1;
    long awaitedAt = -timings.interestTicks - 1;
    long urgentAt = -timings.interestTicks - 1;

    /** When the node last owed prompt answers twice in a row. */
    long busyAt = -timings.interestTicks - 1;

    int quietTicks;
    long pingFreeTicks;
  }

  private final Owner self;
  private final int lane;
  private final int laneCount;
  private final Loop loop;
  private final DetectorTimings timings;
  private final Network network;
  private final FailureDetector detector;
  private final Measurements measurements;
  private final StoppingNodes stopping;
  private final Map<String, Interest> interests = new LinkedHashMap<>();
  private final Map<String, Long> tooFarUntilMillis = new LinkedHashMap<>();
  private SampledPeers peers = SampledPeers.NONE;
  private Set<String> suspects = Set.of();
  private Consumer<String> onSuspicion = _ -> {};
  private LongSupplier syncMillis = () -> -1;
  private long tickedAtMillis;
  private long ticks;
  private int awaitedNodes;
  private long pingFreeTicks;

  Pinger(Owner self, int lane, int laneCount, Loop loop, Network network, Router.Shared shared) {
    this.self = self;
    this.lane = lane;
    this.laneCount = laneCount;
    this.loop = loop;
    this.timings = loop.timings().detector();
    this.network = network;
    this.detector = shared.detector();
    this.measurements = shared.measurements();
    this.stopping = shared.stopping();
    this.tickedAtMillis = loop.millis();
    this.pingFreeTicks = timings.pingFreeTicks;
    loop.every(DetectorTimings.TICK_MILLIS, this::tick);
  }

  /** Reports each new suspicion to the lane's replicas at once, and measures their syncs. */
  public void attach(Logs logs) {
    onSuspicion = logs::linkLost;
    syncMillis = logs::syncMillis;
  }

  /** Whether the node has been silent for long enough to try another, where a mistake is cheap. */
  public boolean isSuspect(String node) {
    return watch(node) && detector.isSuspect(node);
  }

  /** Whether the node is neither suspect nor stopping. */
  public boolean takesWork(String node) {
    return !isSuspect(node) && !stopping.has(node, loop.millis());
  }

  /** Notes that a node answers, but too slowly to send the calls of this lane's homes. */
  public void noteTooFar(String node) {
    tooFarUntilMillis.put(node, loop.millis() + loop.timings().workflow().tooFarMillis);
  }

  public boolean isTooFar(String node) {
    return loop.millis() < tooFarUntilMillis.getOrDefault(node, Long.MIN_VALUE);
  }

  /** Whether another node is stopping, and needs its peers to record answers first. */
  public boolean isNeededByStoppingNode() {
    return stopping.awaitAnswers(loop.millis());
  }

  void onStopping(String node, Stopping notice) {
    stopping.heard(node, notice, loop.millis());
  }

  /** The nodes that share a group with this one, and are silent or stopping. */
  public List<String> absentGroupPeers() {
    return peers.groupPeers().stream()
        .filter(node -> detector.isSuspect(node) || stopping.has(node, loop.millis()))
        .toList();
  }

  public boolean suspectsAnyNode() {
    return !detector.suspects().isEmpty();
  }

  /**
   * Whether to give up on a process that is known to have existed at the given time: it has been
   * silent for long, or its node has since answered as another start.
   */
  public boolean isGone(Owner owner, long knownAtMillis) {
    return watch(owner.getNode())
        ? detector.isGone(owner, knownAtMillis)
        : owner.getStart() != self.getStart();
  }

  /** A count that rises whenever packets to the node may have been lost. */
  public int lostLinks(String node) {
    return watch(node) ? detector.lostLinks(node) : 0;
  }

  /** Keeps a node pinged for a while. Returns false if it is this node. */
  private boolean watch(String node) {
    boolean other = !node.equals(self.getNode());
    if (other) {
      interestIn(node).watchedAt = ticks;
    }
    return other;
  }

  /** Like {@link #isSuspect}, for a node that owes answers. Call it often while it does. */
  boolean keepsSilent(String node, boolean onlyLongPolls) {
    if (node.equals(self.getNode())) {
      return false;
    }
    var interest = interestIn(node);
    interest.awaitedAt = ticks;
    if (!onlyLongPolls) {
      if (ticks - interest.urgentAt < timings.pingTicks) {
        interest.busyAt = ticks;
      }
      interest.urgentAt = ticks;
      interest.pingFreeTicks = 0;
    }
    return detector.isSuspect(node);
  }

  private Interest interestIn(String node) {
    return interests.computeIfAbsent(node, _ -> new Interest());
  }

  void see(View view) {
    peers = SampledPeers.of(self.getNode(), view);
  }

  void heardFrom(String node) {
    detector.heardFrom(node);
    var interest = interests.get(node);
    if (interest != null) {
      interest.quietTicks = 0;
      interest.pingFreeTicks = pingFreeTicks;
    }
  }

  void onPing(String node, Packet packet) {
    var pong = packet.getPing().toBuilder().setStart(self.getStart());
    if (pong.getSample()) {
      measurements.describe(node, pong, loop.millis());
    }
    var answer = Packet.newBuilder().setLane(packet.getReplyLane()).setPong(pong);
    network.send(node, answer.setLostLinks(detector.lostLinks(node)).build());
  }

  void onPong(String node, Ping pong) {
    // Ignores an answer to an earlier process of this node, whose clock had another origin.
    if (pong.getAsker() == self.getStart()) {
      detector.answered(node, pong.getStart(), pong.getMillis());
      if (pong.getSample()) {
        measurements.onPong(node, pong, loop.millis(), peers.mayBeFurther(node));
      }
    }
  }

  private void tick() {
    ticks++;
    long now = loop.millis();
    long late = Math.max(0, now - tickedAtMillis - DetectorTimings.TICK_MILLIS);
    tickedAtMillis = now;
    measurements.onTick(lane, late, syncMillis.getAsLong());
    long untilSuspicion = detect();
    if (untilSuspicion < DetectorTimings.TICK_MILLIS) {
      loop.after(untilSuspicion, this::detect); // An election need not wait for the next tick.
    }
    if (ticks % timings.pingTicks == 0 && ticks / timings.pingTicks % laneCount == lane) {
      sampled().forEach(this::sample);
    }
    for (var node : peers.groupPeers()) {
      if (detector.needsPing(node)) {
        ping(node, false);
      }
    }
    awaitedNodes = 0;
    interests.forEach(this::pingIfDue);
    pingFreeTicks =
        timings.pingFreeTicks * Math.clamp(Math.ceilDiv(awaitedNodes, FEW_NODES), 1, MAX_STRETCH);
  }

  /** Announces new suspects, and returns the time until there may be another. */
  private long detect() {
    long untilSuspicion = detector.tick(lane, loop.millis());
    var before = suspects;
    suspects = detector.suspects();
    for (var node : suspects) {
      if (!before.contains(node) && detector.isSuspect(node)) {
        onSuspicion.accept(node);
      }
    }
    return untilSuspicion;
  }

  /** The peers to measure. A node without replicas uses leaders that it has recently kept busy. */
  private Collection<String> sampled() {
    return !peers.groupPeers().isEmpty()
        ? peers.sampled()
        : interests.keySet().stream()
            .filter(node -> ticks - interestIn(node).busyAt <= timings.interestTicks)
            .limit(SampledPeers.ENOUGH)
            .toList();
  }

  private void sample(String node) {
    measurements.onTraffic(node, network.takeTraffic(node));
    ping(node, true);
  }

  /**
   * Pings a node that this lane depends on. Each lane has its own connections, and only its own
   * pings make it find a relay around a broken one.
   */
  private void pingIfDue(String node, Interest interest) {
    boolean watched = ticks - interest.watchedAt <= timings.interestTicks;
    boolean awaited = ticks - interest.awaitedAt <= timings.pingTicks;
    awaitedNodes += awaited ? 1 : 0;
    if (!watched && (!awaited || interest.pingFreeTicks-- > 0)) {
      return;
    }
    interest.quietTicks++;
    // Only a pong reveals a restart, so a watched node is pinged even while it sends other packets.
    long count = watched && !peers.groupPeers().contains(node) ? ticks : interest.quietTicks;
    if (count % timings.pingTicks == 0) {
      ping(node, false);
    }
  }

  private void ping(String node, boolean sample) {
    detector.pinged(node, lane);
    var ping =
        Ping.newBuilder().setMillis(loop.millis()).setAsker(self.getStart()).setSample(sample);
    network.send(node, Packet.newBuilder().setLane(lane).setReplyLane(lane).setPing(ping).build());
  }
}
