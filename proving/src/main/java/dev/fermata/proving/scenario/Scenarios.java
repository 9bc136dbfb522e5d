package dev.fermata.proving.scenario;

import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The scenarios by name. An instance lists the names. */
public final class Scenarios implements Iterable<String> {
  private static final SortedMap<String, Scenario> ALL =
      new TreeMap<>(
          Map.of(
              "long-history", new LongHistory(),
              "hot-item", new HotItem(),
              "hot-counter", new HotCounter(),
              "work-queue", new WorkQueue(),
              "lost-coordinator", new LostCoordinator(),
              "sleepers", new Sleepers(),
              "death-at-peak", new DeathAtPeak(),
              "overload", new Overload(),
              "soak", new Soak()));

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
