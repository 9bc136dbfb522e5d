package dev.fermata.node.transport;

import dev.fermata.node.loop.LaneLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one lane's links. It spaces out the attempts for each node, takes the addresses of a
 * name in turn until one answers, and tells the operator about a name or a seed that keeps failing.
 */
final class Dialler {
  private static final Logger LOG = LoggerFactory.getLogger(Dialler.class);
  private static final long MILLIS_BETWEEN_DIALS = 100;

  /** Nodes that start together do not warn of each other. */
  private static final long MILLIS_UNTIL_WARNING = 10_000;

  private static final long MILLIS_BETWEEN_WARNINGS = 60_000;
  private static final long NOT_FAILING = Long.MAX_VALUE;

  /** What is known about dialling one node or seed. */
  private static final class Target {
    long nextDialAt;
    long nextWarningAt = NOT_FAILING;

    /** Chooses among the name's addresses. It stays at one that works. */
    int turn;
  }

  /** How far an attempt to connect has come. */
  private static final class Dial {
    @Nullable Address name;
    @Nullable InetAddress address;
    int turn;
  }

  private final LaneLoop loop;
  private final Directory directory;
  private final Sockets sockets;
  private final Map<String, Target> targets = new HashMap<>();

  /** The links that wait for the other end's hello. */
  private final Map<Link, Dial> dials = new HashMap<>();

  Dialler(LaneLoop loop, Directory directory, Sockets sockets) {
    this.loop = loop;
    this.directory = directory;
    this.sockets = sockets;
  }

  void dialSoon(Link link) {
    var target = targetOf(link);
    long now = loop.millis();
    long at = Math.max(now, target.nextDialAt);
    target.nextDialAt = at + MILLIS_BETWEEN_DIALS;
    var dial = new Dial();
    dials.put(link, dial);
    loop.after(at - now, () -> resolve(link, dial));
  }

  private void resolve(Link link, Dial dial) {
    var name = directory.chooseToDial(link.node);
    if (name == null) {
      link.close(new IOException("its address is not known"));
      return;
    }
    dial.name = name;
    sockets.resolve(loop, name, addresses -> connect(link, name, addresses), link::close);
  }

  private void connect(Link link, Address name, List<InetAddress> addresses) {
    var dial = dials.get(link);
    if (dial == null) {
      return; // The link has timed out meanwhile.
    }
    var target = targetOf(link);
    dial.turn = target.turn;
    var address = addresses.get(Math.floorMod(dial.turn, addresses.size()));
    dial.address = address;
    if (Directory.isAddress(link.node) && addresses.size() > 1) {
      // A seed's name may stand for many nodes. One that answers may be in no cluster either, or be
      // this node itself, so each gets only a short turn.
      link.retireEarly();
      target.turn++;
    }
    sockets.connect(loop, name, address, link::attach, link::close);
  }

  /** Must be told when the other end of any link has said hello. */
  void greeted(Link link) {
    if (dials.remove(link) != null) {
      targetOf(link).nextWarningAt = NOT_FAILING;
    }
  }

  /** Must be told when any link has closed. */
  void closed(Link link, Throwable why) {
    var dial = dials.remove(link);
    if (dial == null || dial.name == null) {
      return;
    }
    var target = targetOf(link);
    if (dial.address == null) {
      warnIfItLasts(link, "the lookup of " + dial.name.host(), why);
      return;
    }
    if (target.turn == dial.turn) {
      target.turn++;
    }
    // The cluster reports a member that is down. Only this node knows that it reaches no cluster.
    if (directory.cluster().isEmpty()) {
      warnIfItLasts(link, "the connection to " + dial.address.getHostAddress(), why);
    }
  }

  private void warnIfItLasts(Link link, String step, Throwable why) {
    var target = targetOf(link);
    if (target.nextWarningAt == NOT_FAILING) {
      target.nextWarningAt = loop.millis() + MILLIS_UNTIL_WARNING;
    } else if (loop.millis() >= target.nextWarningAt) {
      target.nextWarningAt = loop.millis() + MILLIS_BETWEEN_WARNINGS;
      LOG.warn("Cannot reach {}, since {} fails: {}", link.node, step, why.getMessage());
    }
  }

  private Target targetOf(Link link) {
    return targets.computeIfAbsent(link.node, _ -> new Target());
  }
}
