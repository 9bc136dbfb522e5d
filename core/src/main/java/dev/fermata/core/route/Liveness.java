package dev.fermata.core.route;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Ping;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Which nodes answer this lane. Only nodes that somebody keeps asking about are pinged, so the cost
 * does not grow with the cluster, and one that merely owes an answer only once it has fallen
 * silent. Silence is counted in this lane's own ticks: a lane that was frozen does not wake up to
 * find everyone else dead. Safety never depends on any of it.
 */
public final class Liveness {
  static final long TICK_MILLIS = 50;

  private static final int TICKS_BETWEEN_PINGS = 3;
  private static final int TICKS_UNTIL_SUSPECT = 7;
  private static final int TICKS_UNTIL_DEAD = 36;
  private static final int TICKS_FOR_A_LOST_LINK = 24;
  private static final int TICKS_OF_INTEREST = 10;

  /** A leader that was replaced after this much silence did not hand over: it was missed. */
  private static final int TICKS_OF_A_MISSED_LEADER = 10;

  private static final int TICKS_FOR_A_LAST_WORD = 6;

  /** With the ticks until suspicion, about as long as the election that would have to follow. */
  private static final int TICKS_OF_REST = 6;

  private static final class Peer {
    int silentTicks;
    int lostLinks;
    int restTicks;
    long askedAboutAt = -TICKS_OF_INTEREST - 1;
    long awaitedAt = -TICKS_OF_INTEREST - 1;
    long heardAt;
    long start;
    long startAsOfMillis = Long.MIN_VALUE;
  }

  private final Owner self;
  private final int lane;
  private final Loop loop;
  private final Network network;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private long ticks;

  Liveness(Owner self, int lane, Loop loop, Network network) {
    this.self = self;
    this.lane = lane;
    this.loop = loop;
    this.network = network;
  }

  /** It has been quiet for long enough to try another node, where a mistake is cheap. */
  public boolean isSuspect(String node) {
    return silence(node) >= TICKS_UNTIL_SUSPECT;
  }

  /**
   * Whether to give up on a process that is known to have existed at the given time: it has been
   * silent for long, or its node has since answered as another start.
   */
  public boolean isGone(Owner owner, long knownAtMillis) {
    if (owner.getNode().equals(self.getNode())) {
      return owner.getStart() != self.getStart();
    }
    var peer = interestIn(owner.getNode());
    boolean restarted = peer.startAsOfMillis > knownAtMillis && peer.start != owner.getStart();
    return restarted || peer.silentTicks >= TICKS_UNTIL_DEAD;
  }

  /** Goes up whenever packets to the node may have been lost. */
  public int lostLinks(String node) {
    return node.equals(self.getNode()) ? 0 : interestIn(node).lostLinks;
  }

  private int silence(String node) {
    return node.equals(self.getNode()) ? 0 : interestIn(node).silentTicks;
  }

  /** Like {@link #isSuspect}, from what is known already: it causes no pings. */
  boolean wasSuspect(String node) {
    var peer = peers.get(node);
    return peer != null && peer.silentTicks >= TICKS_UNTIL_SUSPECT;
  }

  /**
   * Like {@link #isSuspect}, for a node that owes answers, and asked at every tick while it does.
   * Every gateway has long polls at every leader, so a node with nothing but those is let rest.
   */
  boolean keepsSilent(String node, boolean mayTakeItsTime) {
    if (node.equals(self.getNode())) {
      return false;
    }
    var peer = peer(node);
    peer.awaitedAt = ticks;
    if (!mayTakeItsTime) {
      peer.restTicks = 0;
    }
    return peer.silentTicks >= TICKS_UNTIL_SUSPECT;
  }

  private Peer interestIn(String node) {
    var peer = peer(node);
    peer.askedAboutAt = ticks;
    return peer;
  }

  private Peer peer(String node) {
    var peer = peers.computeIfAbsent(node, _ -> new Peer());
    if (ticks - Math.max(peer.askedAboutAt, peer.awaitedAt) > TICKS_OF_INTEREST) {
      // Nobody has pinged it since, so its old silence is reason to suspect it but not to give up.
      peer.silentTicks = Math.min(peer.silentTicks, TICKS_FOR_A_LOST_LINK);
    }
    return peer;
  }

  void heardFrom(String node) {
    var peer = peers.get(node);
    if (peer != null) {
      peer.silentTicks = 0;
      peer.heardAt = ticks;
      peer.restTicks = TICKS_OF_REST;
    }
  }

  /** From now on, notes when the node was last heard. That costs no pings. */
  void listenTo(String node) {
    if (!peers.containsKey(node)) {
      peer(node).heardAt = ticks;
    }
  }

  /**
   * This lane has taken a group over from the node. If that is because a majority missed it, it is
   * given only a short time more, as the calls that it was sending wait until it is given up.
   */
  void succeeded(String node) {
    if (ticks - peer(node).heardAt >= TICKS_OF_A_MISSED_LEADER) {
      var peer = interestIn(node);
      peer.silentTicks = Math.max(peer.silentTicks, TICKS_UNTIL_DEAD - TICKS_FOR_A_LAST_WORD);
    }
  }

  void linkLost(String node) {
    var peer = interestIn(node);
    peer.lostLinks++;
    peer.silentTicks = Math.max(peer.silentTicks, TICKS_FOR_A_LOST_LINK);
  }

  void onPing(String node, Packet packet) {
    var pong = packet.getPing().toBuilder().setStart(self.getStart());
    network.send(node, Packet.newBuilder().setLane(packet.getReplyLane()).setPong(pong).build());
  }

  void onPong(String node, Ping pong) {
    var peer = peers.get(node);
    // An answer to an earlier start of this node is dated by a clock that no longer exists.
    if (peer != null
        && pong.getAsker() == self.getStart()
        && pong.getMillis() > peer.startAsOfMillis) {
      peer.start = pong.getStart();
      peer.startAsOfMillis = pong.getMillis();
    }
  }

  void tick() {
    ticks++;
    peers.forEach(
        (node, peer) -> {
          boolean watched = ticks - peer.askedAboutAt <= TICKS_OF_INTEREST;
          if (!watched && (ticks - peer.awaitedAt > 1 || peer.restTicks-- > 0)) {
            return;
          }
          peer.silentTicks++;
          // A watched node is pinged even while it talks, since only a pong shows a restart.
          if ((watched ? ticks : peer.silentTicks) % TICKS_BETWEEN_PINGS == 0) {
            var ping = Ping.newBuilder().setMillis(loop.millis()).setAsker(self.getStart());
            network.send(
                node, Packet.newBuilder().setLane(lane).setReplyLane(lane).setPing(ping).build());
          }
        });
  }
}
