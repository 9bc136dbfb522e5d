package dev.fermata.verification.simulation.faults;

import dev.fermata.core.schema.Packet;
import dev.fermata.verification.simulation.world.Computer;
import dev.fermata.verification.simulation.world.Links;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Faults of the network. No packet is held up for longer than its fault lasts. */
final class Partitions {
  private static final long[] LOST = {};

  /** Picks packets. */
  interface Packets {
    boolean includes(String from, String to, Packet packet);
  }

  private Partitions() {}

  static boolean isolate(ActiveFault active, List<Computer> side) {
    var ids = side.stream().map(computer -> computer.id).toList();
    return cut(active, (from, to, _) -> ids.contains(from) != ids.contains(to));
  }

  static boolean oneWay(ActiveFault active) {
    boolean deaf = active.random.chance(0.5);
    return cut(active, (from, to, _) -> active.victim.id.equals(deaf ? to : from));
  }

  /**
   * Cuts some links, and drops relayed packets too, so that the protocols meet a partial partition.
   */
  static boolean partial(ActiveFault active) {
    var cutOffFrom =
        active.random.some(active.fleet.all()).stream().map(computer -> computer.id).toList();
    Packets direct =
        (from, to, _) ->
            (from.equals(active.victim.id) && cutOffFrom.contains(to))
                || (to.equals(active.victim.id) && cutOffFrom.contains(from));
    return cut(
        active,
        (from, to, packet) ->
            direct.includes(from, to, packet)
                || direct.includes(packet.getRelay().getFrom(), to, packet));
  }

  /**
   * Breaks one link for good. No node has more than one such link, so any third node can relay. The
   * link heals when the last third node is retired, since a cluster that is split for good cannot
   * commit.
   */
  static boolean breakLink(ActiveFault active, Set<Computer> holed) {
    var one = active.victim;
    var other = active.random.pick(active.fleet.all());
    if (active.fleet.all().size() < 3 || one == other || holed.contains(one) || !holed.add(other)) {
      return false;
    }
    holed.add(one);
    boolean bothWays = active.random.chance(0.6);
    active.fleet.links.impose(
        (from, to, _, delays) ->
            ((from.equals(one.id) && to.equals(other.id))
                        || (bothWays && from.equals(other.id) && to.equals(one.id)))
                    && active.fleet.all().size() > 2
                ? LOST
                : delays);
    return true;
  }

  static boolean cutOffLeader(ActiveFault active) {
    int group = active.random.between(0, active.fleet.lastGroup());
    var leaders = active.fleet.leadersOf(group);
    return !leaders.isEmpty() && cut(active, replication(leaders.getFirst(), group));
  }

  static Packets replication(Computer member, int group) {
    return (from, to, packet) ->
        packet.hasReplication()
            && packet.getGroup() == group
            && (from.equals(member.id) || to.equals(member.id));
  }

  /**
   * A cut either loses packets or, like a connection that survives it, delivers them afterwards.
   */
  static boolean cut(ActiveFault active, Packets packets) {
    boolean holds = active.random.chance(0.3);
    return impose(
        active,
        (from, to, packet, delays) ->
            !packets.includes(from, to, packet)
                ? delays
                : holds ? later(delays, active.microsLeft()) : LOST);
  }

  static boolean lose(ActiveFault active) {
    return sometimes(active, _ -> LOST);
  }

  static boolean delay(ActiveFault active) {
    long micros = active.random.scale(30_000, 300_000);
    return impose(
        active,
        (from, _, _, delays) ->
            from.equals(active.victim.id)
                ? later(delays, Math.min(micros, active.microsLeft()))
                : delays);
  }

  static boolean duplicate(ActiveFault active) {
    return sometimes(
        active, delays -> delays.length == 1 ? new long[] {delays[0], someTime(active)} : delays);
  }

  static boolean reorder(ActiveFault active) {
    return sometimes(active, delays -> later(delays, someTime(active)));
  }

  /** Resets connections, which loses the packets in flight. */
  static boolean reset(ActiveFault active) {
    var victim = active.victim;
    var other = active.random.pick(active.fleet.all());
    if (other == victim) {
      return false;
    }
    long untilMicros = active.fleet.world.micros() + Math.min(5_000, active.microsLeft());
    var ends = List.of(victim.id, other.id);
    active.fleet.world.scheduler.afterMicros(
        untilMicros - active.fleet.world.micros(),
        () -> {
          victim.runOnLane(lane -> lane.linkLost(other.id));
          other.runOnLane(lane -> lane.linkLost(victim.id));
        });
    return cut(
        active,
        (from, to, _) ->
            active.fleet.world.micros() < untilMicros && ends.contains(from) && ends.contains(to));
  }

  private static boolean sometimes(ActiveFault active, UnaryOperator<long[]> mishap) {
    double rate = active.random.scale(2, 50) / 100.0;
    return impose(
        active, (_, _, _, delays) -> active.random.chance(rate) ? mishap.apply(delays) : delays);
  }

  private static boolean impose(ActiveFault active, Links.LinkFault fault) {
    active.atEnd(active.fleet.links.impose(fault));
    return active.fleet.all().size() > 1;
  }

  private static long someTime(ActiveFault active) {
    return active.random.scale(Math.min(500, active.microsLeft()), active.microsLeft());
  }

  private static long[] later(long[] delays, long micros) {
    return Arrays.stream(delays).map(delay -> delay + micros).toArray();
  }
}
