package dev.fermata.verification.simulation.world;

import dev.fermata.core.schema.Packet;
import dev.fermata.memory.MemoryNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides when each packet arrives: quickly and in order, unless a fault says otherwise. */
public final class Links implements MemoryNetwork.Conditions {
  /** A fault that delays, drops or duplicates some packets. */
  public interface LinkFault {
    /** When the copies of a packet arrive, given when they would have without this hazard. */
    long[] alter(String from, String to, Packet packet, long[] delaysMicros);
  }

  private record Link(String from, String to) {}

  private final World world;
  private final SeededRandom random;
  private final int latencyMicros;
  private final Map<Link, long[]> lastArrivals = new HashMap<>();
  private final List<LinkFault> faults = new ArrayList<>();

  Links(World world) {
    this.world = world;
    this.random = SeededRandom.of(world);
    this.latencyMicros = (int) random.scale(50, 3_000);
  }

  /** Applies a network fault, and returns the action that ends it. */
  public Runnable impose(LinkFault fault) {
    faults.add(fault);
    return () -> faults.remove(fault);
  }

  @Override
  public long[] delaysMicros(String from, String to, Packet packet) {
    world.absorb(packet.getSerializedSize());
    notice(from, packet);
    var last = lastArrivals.computeIfAbsent(new Link(from, to), _ -> new long[1]);
    last[0] = Math.max(last[0], world.micros() + random.between(latencyMicros, 2 * latencyMicros));
    long[] delays = {last[0] - world.micros()};
    for (var fault : faults) {
      delays = fault.alter(from, to, packet, delays);
    }
    if (world.isTraced() && !packet.hasReplication() && !packet.hasPing() && !packet.hasPong()) {
      var fate = Arrays.toString(delays);
      world.trace(() -> "%s -> %s %s %s".formatted(from, to, fate, TraceFormat.of(packet)));
    }
    return delays;
  }

  private void notice(String from, Packet packet) {
    if (packet.getRequest().hasInquiry()) {
      world.reach(CoveragePoint.INQUIRY, from);
    } else if (packet.getResponse().getSpace().getTurn().getGranted()) {
      world.reach(CoveragePoint.TURN, from);
    } else if (packet.hasRequest() && packet.getRelay().hasFrom()) {
      world.reach(CoveragePoint.RELAYED, from);
    }
  }
}
