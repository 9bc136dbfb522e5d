package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.workflow.Names.Draw;
import dev.fermata.core.workflow.OtherLines.Item;
import dev.fermata.core.workflow.Rehearsal.Call;
import dev.fermata.core.workflow.Shifts.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Proposes keys for a loop that has drawn for all its items ahead, and stops at its first new call.
 * The items before that call keep their draws. The others take the keys of ever farther neighbours.
 */
final class BulkSteps {
  /** How many more calls than items may have come before the new call, the likeliest first. */
  private static final List<Integer> EXTRA_CALLS = List.of(0, 1, -1, 2);

  /** From the first item on, each takes the keys of the one that is so far behind it. */
  private record Step(int firstItem, int distance, int drawsOfAnItem) {}

  /** The sites that were drawn at with no call in between, and before the loop's latest call. */
  private final List<Site> inBulk = new ArrayList<>();

  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private final int fewestKeys;

  BulkSteps(List<Site> sites, Rehearsal standing, Predicate<Call> isNew) {
    var passed = callsBeforeTheNewOne(standing, isNew);
    if (!passed.isEmpty()) {
      sites.forEach(site -> addIfInBulk(site, standing.names().draws, passed));
    }
    fewestKeys = inBulk.stream().mapToInt(site -> site.keys().size()).min().orElse(0);
    for (int extra : EXTRA_CALLS) {
      // An item may draw several times at one line, as it does for a UUID.
      for (int draws = 1; draws <= RecentDraws.MAX_DRAWS; draws++) {
        if (fewestKeys % draws == 0) {
          addSteps(passed.size() - extra, draws);
        }
      }
    }
  }

  /** Returns the next proposal, or an empty list if there is none. */
  List<Item> next() {
    for (Step step; (step = steps.poll()) != null; ) {
      var items = itemsOf(step);
      if (!items.isEmpty() && items.getFirst().changesAKey()) {
        return items;
      }
    }
    return List.of();
  }

  private static List<Call> callsBeforeTheNewOne(Rehearsal standing, Predicate<Call> isNew) {
    var open = standing.calls.values().stream().filter(isNew).findFirst().orElse(null);
    if (open == null) {
      return List.of();
    }
    return standing.calls.values().stream()
        .takeWhile(it -> it.place() != open.place())
        .filter(it -> it.path() == open.path() && it.operation() == open.operation())
        .toList();
  }

  private void addIfInBulk(Site site, List<Draw> all, List<Call> passed) {
    long line = site.draws().getFirst().note().getSite();
    var own =
        IntStream.range(0, all.size())
            .filter(i -> all.get(i).note().getSite() == line)
            .boxed()
            .toList();
    if (own.size() > 1
        && own.getLast() < passed.getLast().drawsBefore()
        && passed.stream()
            .noneMatch(
                it -> own.getFirst() < it.drawsBefore() && it.drawsBefore() <= own.getLast())) {
      inBulk.add(new Site(site.number(), own.stream().map(all::get).toList(), site.keys()));
    }
  }

  private void addSteps(int firstItem, int drawsOfAnItem) {
    int items = firstItem < 0 ? 0 : fewestKeys / drawsOfAnItem;
    for (int far = 0; far < items; far++) {
      for (int distance : far == 0 ? List.of(0) : List.of(far, -far)) {
        if (firstItem + distance >= 0 && firstItem + distance < items) {
          steps.add(new Step(firstItem, distance, drawsOfAnItem));
        }
      }
    }
  }

  /** Only the first item may ask for a key that an earlier one has, which shows a repeat. */
  private List<Item> itemsOf(Step step) {
    var items = new TreeMap<Integer, Item>();
    for (var site : inBulk) {
      int stride = step.drawsOfAnItem() * Shifts.stride(site.keys().size(), fewestKeys);
      var kept = new HashSet<ByteString>();
      for (int i = 0; i < site.draws().size(); i++) {
        var draw = site.draws().get(i);
        int item = i / stride;
        int moved = i + step.distance() * stride;
        if (item < step.firstItem()) {
          kept.add(draw.note().getName());
        } else if (moved < site.keys().size()
            && (item == step.firstItem() || !kept.contains(site.keys().get(moved)))) {
          var keys = items.computeIfAbsent(item, _ -> new Item(new LinkedHashMap<>())).keys();
          keys.put(draw, site.keys().get(moved));
        }
      }
    }
    return List.copyOf(items.values());
  }
}
