package dev.fermata.core.space;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.SettledAttempts;
import dev.fermata.core.space.channel.Tables;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The attempts that are over on this shard. A prepare may arrive after its own abort, or again
 * after its commit was applied, and must then neither leak a hold nor apply twice. Each home's
 * low-water mark stands for everything below it, which keeps this small.
 */
final class Settled {
  static final Comparator<AttemptId> ORDER =
      Comparator.comparingInt(AttemptId::getHome)
          .thenComparingLong(AttemptId::getTerm)
          .thenComparingLong(AttemptId::getCounter);

  private static final class Home {
    final NavigableSet<AttemptId> above = new TreeSet<>(ORDER);
    AttemptId lowWater;

    Home(int home) {
      lowWater = AttemptId.newBuilder().setHome(home).build();
    }

    boolean covers(AttemptId attempt) {
      return ORDER.compare(attempt, lowWater) < 0;
    }
  }

  private final Store store;
  private final Map<Integer, Home> homes = new TreeMap<>();
  private boolean changed;

  Settled(Store store) {
    this.store = store;
    var record = store.get(Tables.SETTLED.bytes());
    if (record != null) {
      for (var home : Stored.parse(SettledAttempts.parser(), record).getHomesList()) {
        raise(home.getLowWater());
        home.getAboveList().forEach(this::add);
      }
    }
    changed = false;
  }

  boolean contains(AttemptId attempt) {
    var home = homes.get(attempt.getHome());
    return home != null && (home.covers(attempt) || home.above.contains(attempt));
  }

  void add(AttemptId attempt) {
    var home = homes.computeIfAbsent(attempt.getHome(), Home::new);
    changed |= !home.covers(attempt) && home.above.add(attempt);
  }

  /** Marks may arrive out of order, and the highest stands. */
  void raise(AttemptId lowWater) {
    var home = homes.computeIfAbsent(lowWater.getHome(), Home::new);
    if (ORDER.compare(lowWater, home.lowWater) > 0) {
      home.lowWater = lowWater;
      home.above.headSet(lowWater).clear();
      changed = true;
    }
  }

  void clear() {
    homes.clear();
    changed = true;
  }

  void save() {
    if (!changed) {
      return;
    }
    changed = false;
    var record = SettledAttempts.newBuilder();
    for (var home : homes.values()) {
      record.addHomesBuilder().setLowWater(home.lowWater).addAllAbove(home.above);
    }
    store.put(Tables.SETTLED.bytes(), record.build().toByteArray());
  }
}
