package dev.fermata.core.space;

import static dev.fermata.core.tuple.AttemptIds.ORDER;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.AttemptId;
import dev.fermata.core.schema.AttemptRange;
import dev.fermata.core.schema.SettledAttempts;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.AttemptIds;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Remembers which attempts are settled on this shard. A prepare may arrive after its own abort, or
 * again after its commit was applied. Such a prepare must neither leak a hold nor apply twice.
 *
 * <p>For each home the set keeps a low-water mark and ranges above that, like TCP's cumulative and
 * selective acknowledgements. Its size grows with the number of open attempts, and not with the
 * number of commits.
 */
final class SettledSet {
  private static final class Home {
    /** Disjoint ranges, as a map from the first attempt of each to the last. */
    final NavigableMap<AttemptId, AttemptId> ranges = new TreeMap<>(ORDER);

    AttemptId lowWater;

    Home(int home) {
      lowWater = AttemptId.newBuilder().setHome(home).build();
    }

    boolean covers(AttemptId attempt) {
      var range = ranges.floorEntry(attempt);
      return ORDER.compare(attempt, lowWater) < 0
          || (range != null && ORDER.compare(attempt, range.getValue()) <= 0);
    }

    void add(AttemptId first, AttemptId last) {
      var earlier = ranges.floorEntry(first);
      boolean overlaps = earlier != null && ORDER.compare(first, earlier.getValue()) <= 0;
      var start = overlaps ? earlier.getKey() : first;
      var merged = ranges.subMap(start, true, last, true);
      var end = merged.isEmpty() ? last : AttemptIds.later(last, merged.lastEntry().getValue());
      merged.clear();
      ranges.put(start, end);
    }

    void dropRangesBelowLowWater() {
      while (!ranges.isEmpty() && ORDER.compare(ranges.firstEntry().getValue(), lowWater) < 0) {
        ranges.pollFirstEntry();
      }
    }
  }

  private final Store store;
  private final Map<Integer, Home> homes = new TreeMap<>();
  private boolean changed;

  SettledSet(Store store) {
    this.store = store;
    var record = store.get(Tables.SETTLED.bytes());
    if (record != null) {
      for (var home : Stored.parse(SettledAttempts.parser(), record).getHomesList()) {
        raise(home.getLowWater());
        home.getRangesList().forEach(this::add);
      }
    }
    changed = false;
  }

  boolean contains(AttemptId attempt) {
    var home = homes.get(attempt.getHome());
    return home != null && home.covers(attempt);
  }

  void add(AttemptId attempt) {
    add(attempt, attempt);
  }

  void add(AttemptRange range) {
    add(range.getFirst(), range.getLast());
  }

  /** Raises a home's low-water mark. Marks may arrive out of order, so a lower one is ignored. */
  void raise(AttemptId lowWater) {
    var home = homes.computeIfAbsent(lowWater.getHome(), Home::new);
    if (ORDER.compare(lowWater, home.lowWater) > 0) {
      home.lowWater = lowWater;
      home.dropRangesBelowLowWater();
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
      var stored = record.addHomesBuilder().setLowWater(home.lowWater);
      home.ranges.forEach((first, last) -> stored.addRangesBuilder().setFirst(first).setLast(last));
    }
    store.put(Tables.SETTLED.bytes(), record.build().toByteArray());
  }

  private void add(AttemptId first, AttemptId last) {
    var home = homes.computeIfAbsent(first.getHome(), Home::new);
    if (ORDER.compare(last, home.lowWater) >= 0) {
      home.add(first, last);
      changed = true;
    }
  }
}
