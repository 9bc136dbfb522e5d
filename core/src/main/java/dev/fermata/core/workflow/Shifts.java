package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.NameNote;
import dev.fermata.core.workflow.Names.Draw;
import dev.fermata.core.workflow.Notes.Identity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes other keys for a run's draws, the likeliest first:
 *
 * <ol>
 *   <li>All draws take the keys of a near neighbour, as when an item has come or gone.
 *   <li>For each call that is missing, all draws take the keys that had led up to it.
 *   <li>Draws that were made in bulk, ahead of their calls, take the keys of ever farther
 *       neighbours.
 * </ol>
 */
final class Shifts {
  /** The draws of one line of the program, and all the keys that they might take. */
  record Site(int number, List<Draw> draws, List<ByteString> keys) {}

  private record Key(Site site, NameNote note) {}

  private static final int NEAR = 2;

  final List<Site> sites = new ArrayList<>();

  private final Map<Long, Key> keysByNumber = new HashMap<>();
  private final ArrayDeque<Supplier<Map<Identity, ByteString>>> proposals = new ArrayDeque<>();

  /**
   * @param newKeys the keys that no earlier run has drawn
   */
  Shifts(List<Draw> draws, Notes notes, Set<ByteString> newKeys) {
    var bySite = new LinkedHashMap<Long, List<Draw>>();
    draws.forEach(
        it -> bySite.computeIfAbsent(it.note().getSite(), _ -> new ArrayList<>()).add(it));
    // Draws and keys are ordered by their branches, in the same way at each site.
    var branches = new HashMap<Long, Integer>();
    var byBranch = Comparator.comparing((NameNote note) -> branches.get(note.getScope()));
    bySite.forEach(
        (hash, own) -> {
          var all = new ArrayList<>(notes.drawsAt(hash));
          own.forEach(draw -> all.add(draw.note()));
          all.forEach(note -> branches.putIfAbsent(note.getScope(), branches.size()));
          var seen = new HashSet<ByteString>();
          all.removeIf(note -> !seen.add(note.getName()));
          var keys = all.stream().sorted(byBranch).map(NameNote::getName).toList();
          if (keys.size() > 1 && !newKeys.containsAll(keys)) {
            own.sort(Comparator.comparing(Draw::note, byBranch));
            var site = new Site(sites.size(), own, keys);
            sites.add(site);
            all.forEach(it -> keysByNumber.put(Keys.number(it.getName()), new Key(site, it)));
          }
        });
  }

  /** How many of a site's draws seem to belong to one item, if another site has the fewest. */
  static int stride(int size, int fewest) {
    return size % fewest == 0 ? size / fewest : 1;
  }

  void propose(List<CallNote> missing, Predicate<CallNote> isStillMissing) {
    addShifts(sites, NEAR);
    var inBulk = new LinkedHashMap<Integer, List<Site>>();
    var tried = new HashSet<Map<Integer, List<ByteString>>>();
    for (var call : missing) {
      var led =
          call.getDrawsList().stream()
              .flatMap(it -> Stream.ofNullable(keysByNumber.get(it)))
              .toList();
      // A fork that is given its parent's old draws finds its own by itself.
      var inherited = led.stream().filter(it -> it.note().getScope() != call.getPath()).toList();
      if (inherited.size() < led.size()) {
        proposals.add(() -> isStillMissing.test(call) ? everywhere(bySite(inherited)) : Map.of());
      }
      var before = bySite(led);
      proposals.add(
          () -> isStillMissing.test(call) && tried.add(before) ? everywhere(before) : Map.of());
      var all = before.keySet().stream().map(sites::get).toList();
      before.forEach(
          (site, keys) -> {
            if (keys.size() > 1) {
              inBulk.putIfAbsent(site, all);
            }
          });
    }
    inBulk.forEach(
        (site, all) -> {
          addShifts(List.of(sites.get(site)), Integer.MAX_VALUE);
          addShifts(all.size() > 1 ? all : List.of(), Integer.MAX_VALUE);
        });
  }

  /** Returns the next proposal, or null if there is none. */
  @Nullable Map<Identity, ByteString> next() {
    for (Supplier<Map<Identity, ByteString>> next; (next = proposals.poll()) != null; ) {
      var keys = next.get();
      if (!keys.isEmpty()) {
        return keys;
      }
    }
    return null;
  }

  private static Map<Integer, List<ByteString>> bySite(List<Key> keys) {
    var bySite = new LinkedHashMap<Integer, List<ByteString>>();
    for (var key : keys) {
      bySite.computeIfAbsent(key.site().number(), _ -> new ArrayList<>()).add(key.note().getName());
    }
    return bySite;
  }

  private Map<Identity, ByteString> everywhere(Map<Integer, List<ByteString>> keysBySite) {
    var proposal = new HashMap<Identity, ByteString>();
    keysBySite.forEach(
        (site, keys) -> {
          var draws = sites.get(site).draws();
          for (int i = 0; i < draws.size(); i++) {
            proposal.put(draws.get(i).identity(), keys.get(i % keys.size()));
          }
        });
    return proposal;
  }

  private void addShifts(List<Site> together, int farthest) {
    int fewest = together.stream().mapToInt(site -> site.keys().size()).min().orElse(0);
    for (int items = 1; items <= Math.min(farthest, fewest / 2); items++) {
      int distance = items;
      proposals.add(() -> shifted(together, -distance, fewest));
      proposals.add(() -> 2 * distance == fewest ? Map.of() : shifted(together, distance, fewest));
    }
  }

  private static Map<Identity, ByteString> shifted(List<Site> together, int items, int fewest) {
    var proposal = new HashMap<Identity, ByteString>();
    for (var site : together) {
      var keys = site.keys();
      var indexes = new HashMap<ByteString, Integer>();
      keys.forEach(key -> indexes.put(key, indexes.size()));
      for (var draw : site.draws()) {
        int index = indexes.getOrDefault(draw.note().getName(), 0);
        int moved = index + items * stride(keys.size(), fewest);
        proposal.put(draw.identity(), keys.get(Math.floorMod(moved, keys.size())));
      }
    }
    return proposal;
  }
}
