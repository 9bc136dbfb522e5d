package dev.fermata.proving.simulation.storm;

import dev.fermata.core.schema.Packet;
import dev.fermata.proving.simulation.world.Computer;
import dev.fermata.proving.simulation.world.Links;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Faults of the network. No packet is held up for longer than its fault lasts. */
final class Cuts {
  private static final long[] LOST = {};

  /** Picks packets. */
  interface Packets {
    boolean includes(String from, String to, Packet packet);
  }

  private Cuts() {}

  static boolean isolate(Blow blow, List<Computer> side) {
    var ids = side.stream().map(computer -> computer.id).toList();
    return cut(blow, (from, to, _) -> ids.contains(from) != ids.contains(to));
  }

  static boolean oneWay(Blow blow) {
    boolean deaf = blow.dice.chance(0.5);
    return cut(blow, (from, to, _) -> blow.victim.id.equals(deaf ? to : from));
  }

  /** No detour helps, so that the protocols above them meet such a network too. */
  static boolean partial(Blow blow) {
    var foes = blow.dice.some(blow.fleet.all()).stream().map(computer -> computer.id).toList();
    Packets direct =
        (from, to, _) ->
            (from.equals(blow.victim.id) && foes.contains(to))
                || (to.equals(blow.victim.id) && foes.contains(from));
    return cut(
        blow,
        (from, to, packet) ->
            direct.includes(from, to, packet)
                || direct.includes(packet.getDetour().getFrom(), to, packet));
  }

  /**
   * No node has more than one hole, so any third node is a way around it. The hole closes when the
   * last third node is retired, since nothing can be asked of a cluster that is split for good.
   */
  static boolean hole(Blow blow, Set<Computer> holed) {
    var one = blow.victim;
    var other = blow.dice.pick(blow.fleet.all());
    if (blow.fleet.all().size() < 3 || one == other || holed.contains(one) || !holed.add(other)) {
      return false;
    }
    holed.add(one);
    boolean bothWays = blow.dice.chance(0.6);
    blow.fleet.links.impose(
        (from, to, _, delays) ->
            ((from.equals(one.id) && to.equals(other.id))
                        || (bothWays && from.equals(other.id) && to.equals(one.id)))
                    && blow.fleet.all().size() > 2
                ? LOST
                : delays);
    return true;
  }

  static boolean mutiny(Blow blow) {
    int group = blow.dice.between(0, blow.fleet.lastGroup());
    var leaders = blow.fleet.leadersOf(group);
    return !leaders.isEmpty() && cut(blow, replication(leaders.getFirst(), group));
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
  static boolean cut(Blow blow, Packets packets) {
    boolean holds = blow.dice.chance(0.3);
    return impose(
        blow,
        (from, to, packet, delays) ->
            !packets.includes(from, to, packet)
                ? delays
                : holds ? later(delays, blow.microsLeft()) : LOST);
  }

  static boolean lose(Blow blow) {
    return sometimes(blow, _ -> LOST);
  }

  static boolean delay(Blow blow) {
    long micros = blow.dice.scale(30_000, 300_000);
    return impose(
        blow,
        (from, _, _, delays) ->
            from.equals(blow.victim.id)
                ? later(delays, Math.min(micros, blow.microsLeft()))
                : delays);
  }

  static boolean duplicate(Blow blow) {
    return sometimes(
        blow, delays -> delays.length == 1 ? new long[] {delays[0], someTime(blow)} : delays);
  }

  static boolean reorder(Blow blow) {
    return sometimes(blow, delays -> later(delays, someTime(blow)));
  }

  /** Connections break for an instant, and take what was in them along. */
  static boolean reset(Blow blow) {
    var victim = blow.victim;
    var other = blow.dice.pick(blow.fleet.all());
    if (other == victim) {
      return false;
    }
    long untilMicros = blow.fleet.world.micros() + Math.min(5_000, blow.microsLeft());
    var ends = List.of(victim.id, other.id);
    blow.fleet.world.scheduler.afterMicros(
        untilMicros - blow.fleet.world.micros(),
        () -> {
          victim.visit(lane -> lane.linkLost(other.id));
          other.visit(lane -> lane.linkLost(victim.id));
        });
    return cut(
        blow,
        (from, to, _) ->
            blow.fleet.world.micros() < untilMicros && ends.contains(from) && ends.contains(to));
  }

  private static boolean sometimes(Blow blow, UnaryOperator<long[]> mishap) {
    double rate = blow.dice.scale(2, 50) / 100.0;
    return impose(
        blow, (_, _, _, delays) -> blow.dice.chance(rate) ? mishap.apply(delays) : delays);
  }

  private static boolean impose(Blow blow, Links.Hazard hazard) {
    blow.atEnd(blow.fleet.links.impose(hazard));
    return blow.fleet.all().size() > 1;
  }

  private static long someTime(Blow blow) {
    return blow.dice.scale(Math.min(500, blow.microsLeft()), blow.microsLeft());
  }

  private static long[] later(long[] delays, long micros) {
    return Arrays.stream(delays).map(delay -> delay + micros).toArray();
  }
}
