package dev.fermata.benchmarks.scenario;

import static java.util.Map.entry;

import dev.fermata.benchmarks.scenario.NodeOutages.Outage;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The scenarios by name. An instance lists the names. */
public final class Scenarios implements Iterable<String> {
  private static final SortedMap<String, Scenario> ALL =
      new TreeMap<>(
          Map.ofEntries(
              entry("trickle", new Trickle()),
              entry("long-history", new LongHistory()),
              entry("hot-item", new HotItem()),
              entry("flash-sale", new FlashSale()),
              entry("hot-counter", new HotCounter()),
              entry("work-queue", new WorkQueue()),
              entry("lost-coordinator", new LostCoordinator()),
              entry("large-shard", new LargeShard()),
              entry("sleepers", new Sleepers()),
              entry("pulled-backlog", new PulledBacklog()),
              entry("mass-approval", new MassApproval()),
              entry("migration", new Migration()),
              entry("takeover", new Takeover()),
              entry("reservations", new ReservingCrowd()),
              entry("reshard", new Reshard()),
              entry("death-at-peak", new DeathAtPeak()),
              entry("silent-death", new NodeOutages(Outage.SILENT_DEATH)),
              entry("rolling-restart", new NodeOutages(Outage.ROLLING_RESTART)),
              entry("rolling-upgrade", new RollingUpgrade()),
              entry("cold-start", new NodeOutages(Outage.COLD_START)),
              entry("node-outages", new NodeOutages(Outage.values())),
              entry("sick-node", new SlowNode()),
              entry("pauses", new Pauses()),
              entry("coming-and-going", new JoinAndDrain()),
              entry("zones", new Zones()),
              entry("regions", new Regions()),
              entry("archive", new ArchiveAcks()),
              entry("outside-faults", new OutsideFaults()),
              entry("flood", new Flood()),
              entry("withheld-calls", new WithheldCalls()),
              entry("overload", new Overload()),
              entry("stall", new Stall()),
              entry("stall-requests", new RequestStall()),
              entry("unfriendly-suppliers", new UnfriendlySuppliers()),
              entry("service-outage", new ServiceOutage()),
              entry("soak", new Soak())));

  public static Scenario named(String name) {
    var scenario = ALL.get(name);
    if (scenario == null) {
      throw new IllegalArgumentException("No scenario '" + name + "'. There are " + ALL.keySet());
    }
    return scenario;
  }

  @Override
  public Iterator<String> iterator() {
    return ALL.keySet().iterator();
  }
}
