package dev.fermata.core.rpc;

import dev.fermata.core.port.ElectionCause;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.DetectorTimings;
import dev.fermata.core.schema.Owner;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides, once for the whole node, which other nodes are silent. Any lane may ping a node, and a
 * packet that reaches any lane is a sign of life, so one busy lane at either end causes no
 * suspicion.
 *
 * <p>This is Chandra and Toueg's eventually perfect detector: the timeout for a node grows when it
 * turns out to have been only late. Here the timeout also shrinks again. Silence counts only while
 * a lane that has pinged the node is running, since no other could read the answer. So a node that
 * is paused, starved or replaying its log does not suspect others for its own lateness. Safety
 * never depends on the detector. It is thread-safe.
 */
public final class FailureDetector {

  /** The timeout is this many times the longest recent wait for an answer. */
  private static final double MARGIN = 1.5;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final class Peer {
    /** Set for every packet, without the lock, and taken into account at the next tick. */
    volatile boolean heard;

    volatile boolean suspect;
    volatile int lostLinks;

    /** The lanes whose pings it has not answered. */
    final BitSet awaitedBy = new BitSet();

    long countedAtMillis = NEVER;
    boolean confirmed;
    boolean disconnected;
    long unansweredMillis;
    long heardAt;
    long pingedAt = NEVER;
    long suspectedAt = NEVER;
    double longestWaitMillis = (double) timings.detector().firstWaitMillis;
    long start;
    long startAsOfMillis = Long.MIN_VALUE;

    double timeoutMillis() {
      return Math.clamp(
          MARGIN * longestWaitMillis,
          (double) timings.detector().suspectMillis,
          (double) timings.raft().leaderTimeoutMillis);
    }
  }

  private final Timings timings;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private volatile Set<String> suspects = Set.of();
  private long tickedAtMillis = NEVER;
  private long now;

  FailureDetector(Timings timings) {
    this.timings = timings;
  }

  boolean isSuspect(String node) {
    var peer = peers.get(node);
    return peer != null && peer.suspect && !peer.heard;
  }

  /** The suspected nodes in order of name, as of the last tick. */
  Set<String> suspects() {
    return suspects;
  }

  /** See {@link Pinger#isGone}. */
  synchronized boolean isGone(Owner owner, long knownAtMillis) {
    var peer = peer(owner.getNode());
    boolean restarted = peer.startAsOfMillis > knownAtMillis && peer.start != owner.getStart();
    long limit =
        peer.confirmed ? timings.detector().confirmedGoneMillis : timings.detector().goneMillis;
    return restarted || (!peer.heard && peer.unansweredMillis >= limit);
  }

  int lostLinks(String node) {
    return peer(node).lostLinks;
  }

  /** Why a leader on this node may just have been replaced. */
  synchronized ElectionCause causeOfReplacing(String node) {
    var peer = peer(node);
    if (now - peer.suspectedAt > timings.raft().leaderTimeoutMillis) {
      return ElectionCause.TIMEOUT;
    }
    return peer.disconnected ? ElectionCause.DISCONNECTION : ElectionCause.SILENCE;
  }

  /** The time since the last packet from the node. */
  synchronized long quietMillis(String node) {
    var peer = peer(node);
    return peer.heard ? 0 : now - peer.heardAt;
  }

  /** Whether a node that is monitored continuously has been quiet, and was not just pinged. */
  synchronized boolean needsPing(String node) {
    var peer = peer(node);
    return !peer.suspect
        && quietMillis(node) >= 2 * DetectorTimings.TICK_MILLIS
        && now > peer.pingedAt + DetectorTimings.TICK_MILLIS / 2;
  }

  void heardFrom(String node) {
    var peer = peer(node);
    if (!peer.heard) {
      peer.heard = true;
    }
  }

  /** Whether the node has sent something lately, so that a connection to it is probably open. */
  synchronized boolean isInTouch(String node) {
    return peers.containsKey(node) && quietMillis(node) <= timings.detector().inTouchMillis;
  }

  synchronized void pinged(String node, int lane) {
    var peer = peer(node);
    clearIfHeard(peer);
    if (peer.awaitedBy.isEmpty()) {
      peer.countedAtMillis = tickedAtMillis;
    }
    peer.awaitedBy.set(lane);
    peer.pingedAt = now;
  }

  /** Records that this start of the node has answered a ping that was sent at the given time. */
  synchronized void answered(String node, long start, long pingMillis) {
    var peer = peer(node);
    if (pingMillis > peer.startAsOfMillis) {
      if (start != peer.start) {
        peer.longestWaitMillis =
            Math.max(peer.longestWaitMillis, (double) timings.detector().firstWaitMillis);
      }
      peer.start = start;
      peer.startAsOfMillis = pingMillis;
    }
  }

  synchronized void mayHaveLostPackets(String node) {
    var peer = peer(node);
    peer.lostLinks = peer.lostLinks + 1;
  }

  synchronized void linkLost(String node) {
    var peer = peer(node);
    clearIfHeard(peer);
    mayHaveLostPackets(node);
    peer.disconnected = !peer.suspect || peer.disconnected;
    peer.suspect = true;
    peer.confirmed = true;
    peer.suspectedAt = now;
  }

  /** Records that a majority of some group has elected another leader in this node's place. */
  synchronized void replaced(String node) {
    var peer = peer(node);
    clearIfHeard(peer);
    peer.confirmed = true;
  }

  /**
   * Every lane calls this at its own tick, with the clock that they share. Returns the time until
   * the next peer is suspected, if that stays silent.
   */
  synchronized long tick(int lane, long millis) {
    long elapsed = Math.clamp(millis - tickedAtMillis, 0, DetectorTimings.TICK_MILLIS);
    tickedAtMillis = Math.max(tickedAtMillis, millis);
    now += elapsed;
    double decay = StrictMath.pow(0.5, (double) elapsed / timings.detector().waitHalfLifeMillis);
    boolean changed = false;
    double untilNext = Double.MAX_VALUE;
    for (var entry : peers.entrySet()) {
      var peer = entry.getValue();
      peer.longestWaitMillis *= decay;
      if (!clearIfHeard(peer)) {
        countSilence(peer, lane, millis);
      }
      if (peer.awaitedBy.get(lane) && !peer.suspect) {
        untilNext = Math.min(untilNext, peer.timeoutMillis() - peer.unansweredMillis);
      }
      changed |= peer.suspect != suspects.contains(entry.getKey());
    }
    if (changed) {
      var names = new TreeSet<>(peers.keySet());
      names.removeIf(name -> !peer(name).suspect);
      suspects = names;
    }
    return (long) Math.ceil(untilNext);
  }

  private boolean clearIfHeard(Peer peer) {
    if (!peer.heard) {
      return false;
    }
    peer.heard = false;
    // A longer wait was an outage, and says nothing about pauses.
    if (peer.unansweredMillis <= timings.raft().leaderTimeoutMillis) {
      peer.longestWaitMillis = Math.max(peer.longestWaitMillis, (double) peer.unansweredMillis);
    }
    peer.heardAt = now;
    peer.unansweredMillis = 0;
    peer.awaitedBy.clear();
    peer.suspect = false;
    peer.confirmed = false;
    return true;
  }

  private void countSilence(Peer peer, int lane, long millis) {
    if (peer.awaitedBy.isEmpty() || now - peer.pingedAt > timings.detector().maxPingGapMillis) {
      // Without pings the node stays suspected, but its silence does not count towards giving it
      // up.
      peer.unansweredMillis = 0;
      peer.countedAtMillis = tickedAtMillis;
      return;
    }
    if (peer.awaitedBy.get(lane)) {
      peer.unansweredMillis +=
          Math.clamp(millis - peer.countedAtMillis, 0, DetectorTimings.TICK_MILLIS);
      peer.countedAtMillis = Math.max(peer.countedAtMillis, millis);
    }
    if (!peer.suspect && peer.unansweredMillis >= peer.timeoutMillis()) {
      peer.suspect = true;
      peer.disconnected = false;
    }
    if (peer.suspect) {
      peer.suspectedAt = now;
    }
  }

  private Peer peer(String node) {
    var peer = peers.get(node);
    return peer != null ? peer : peers.computeIfAbsent(node, _ -> new Peer());
  }
}
