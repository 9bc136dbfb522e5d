package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.NameNote;
import dev.fermata.core.workflow.Names.Draw;
import dev.fermata.core.workflow.Rehearsal.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes keys that were drawn at other lines, where {@link Shifts} stays within each line. An
 * item needs those in a recursion, where the first item is handled apart, and after a migration.
 *
 * <ol>
 *   <li>Draws at new lines take the old keys of their positions.
 *   <li>The new calls take the last draws of the missing calls, in the same order.
 *   <li>Draws at lines that the run comes to just once take the keys of their neighbours.
 *   <li>For each missing call, all new calls take its last draws.
 *   <li>As in 3, with ever farther neighbours.
 * </ol>
 *
 * <p>A reading of the clock only ever takes another's key, and so does a random number.
 */
final class OtherLines {
  /** The draws of one item, which move together, and the keys that they are to take. */
  record Item(Map<Draw, ByteString> keys) {
    boolean changesAKey() {
      return keys.entrySet().stream()
          .anyMatch(it -> !it.getValue().equals(it.getKey().note().getName()));
    }
  }

  private static final List<Integer> NEAR_CALLS = List.of(0, -1, 1, -2, 2);
  private static final int NEAR_DRAWS = 4;

  private final KnownCalls calls;
  private final Notes notes;
  private final Supplier<Rehearsal> standing;
  private final Predicate<Call> isOpen;
  private final ArrayDeque<Supplier<List<Item>>> proposals = new ArrayDeque<>();
  private final Set<List<Item>> proposed = new HashSet<>();
  private final Map<Integer, List<List<Draw>>> ownDraws = new HashMap<>();
  private @Nullable Rehearsal ownDrawsOf;
  private boolean hasCrossed;
  private int laterProposals;

  /**
   * @param standing gives the rehearsal of the best keys so far
   * @param isOpen whether a call of that may be a repeat
   */
  OtherLines(KnownCalls calls, Supplier<Rehearsal> standing, Predicate<Call> isOpen) {
    this.calls = calls;
    this.notes = calls.notes();
    this.standing = standing;
    this.isOpen = isOpen;
  }

  void propose(List<CallNote> missing, Predicate<CallNote> isStillMissing) {
    var drawn =
        missing.stream()
            .filter(call -> call.getDrawsCount() > 0)
            .sorted(Comparator.comparingInt(CallNote::getOrder))
            .toList();
    proposals.add(() -> byPosition(draw -> !draw.unique()));
    proposals.add(() -> byPosition(_ -> true));
    for (int operation : drawn.stream().map(CallNote::getOperation).distinct().toList()) {
      for (int offset : NEAR_CALLS) {
        Predicate<CallNote> wanted = isStillMissing.and(it -> it.getOperation() == operation);
        atEachDepth(depth -> inOrder(drawn.stream().filter(wanted).toList(), offset, depth));
      }
    }
    int first = proposals.size();
    var numbers = row(true, drawn);
    var readings = row(false, drawn);
    int farthest =
        drawn.isEmpty() ? 0 : Math.max(numbers.keys().size(), readings.keys().size()) / 2;
    addShifts(numbers, readings, 1, Math.min(NEAR_DRAWS, farthest));
    for (var call : drawn) {
      atEachDepth(
          depth ->
              isStillMissing.test(call) ? everywhere(call, depth, this::crossesLines) : List.of());
    }
    addShifts(numbers, readings, NEAR_DRAWS + 1, farthest);
    laterProposals = proposals.size() - first;
  }

  /** Like {@link #next}, for the first two kinds of proposal alone. Those are few. */
  List<Item> nextInOrder() {
    return next(laterProposals);
  }

  /** Returns the next proposal, or an empty list if there is none. */
  List<Item> next() {
    return next(0);
  }

  private List<Item> next(int kept) {
    while (proposals.size() > kept) {
      var items = proposals.remove().get();
      if (!items.isEmpty() && proposed.add(items)) {
        return items;
      }
    }
    return List.of();
  }

  /** For each missing call, all open calls take its last draws, from whichever lines. */
  Iterator<List<Item>> forOpenCalls(List<CallNote> missing) {
    return missing.stream()
        .flatMap(
            call ->
                IntStream.rangeClosed(1, RecentDraws.MAX_DRAWS)
                    .mapToObj(depth -> everywhere(call, depth, Item::changesAKey)))
        .filter(items -> !items.isEmpty())
        .distinct()
        .iterator();
  }

  /** Nothing says how many of the draws before a call are its item's, so the fewest come first. */
  private void atEachDepth(IntFunction<List<Item>> proposal) {
    for (int draws = 1; draws <= RecentDraws.MAX_DRAWS; draws++) {
      int depth = draws;
      proposals.add(() -> proposal.apply(depth));
    }
  }

  private List<Item> byPosition(Predicate<Draw> which) {
    return standing.get().names().draws.stream()
        .filter(which)
        .map(draw -> new Item(Map.of(draw, draw.usual())))
        .filter(this::crossesLines)
        .toList();
  }

  private List<Item> inOrder(List<CallNote> missing, int offset, int depth) {
    var items = new ArrayList<Item>();
    var open = missing.isEmpty() ? List.<List<Draw>>of() : ownDraws(missing.getFirst());
    for (int i = Math.max(0, -offset); i < missing.size() && i + offset < open.size(); i++) {
      items.add(aligned(open.get(i + offset), missing.get(i), depth));
    }
    hasCrossed |= items.stream().anyMatch(this::crossesLines);
    return hasCrossed ? items : List.of();
  }

  private List<Item> everywhere(CallNote missing, int depth, Predicate<Item> which) {
    return ownDraws(missing).stream()
        .map(draws -> aligned(draws, missing, depth))
        .filter(which)
        .toList();
  }

  /** Gives the last of the draws the last keys of their kind that had led up to the call. */
  private Item aligned(List<Draw> draws, CallNote missing, int depth) {
    var old = new ArrayList<ByteString>();
    for (long number : missing.getDrawsList().reversed()) {
      Stream.ofNullable(notes.draws().get(number)).forEach(it -> old.add(it.getName()));
    }
    var keys = new LinkedHashMap<Draw, ByteString>();
    for (var draw : draws.reversed().subList(0, Math.min(depth, draws.size()))) {
      var key = old.stream().filter(it -> isRandom(it) == draw.unique()).findFirst().orElse(null);
      if (key != null) {
        old.remove(key);
        keys.put(draw, key);
      }
    }
    return new Item(keys);
  }

  private boolean crossesLines(Item item) {
    return item.keys().entrySet().stream()
        .filter(it -> !it.getValue().equals(it.getKey().note().getName()))
        .anyMatch(
            it ->
                notes.usesOf(it.getValue()).stream()
                    .anyMatch(use -> use.getSite() != it.getKey().note().getSite()));
  }

  /** For each open call of that operation, the draws that no earlier call of it has followed. */
  private List<List<Draw>> ownDraws(CallNote missing) {
    var rehearsal = standing.get();
    if (rehearsal != ownDrawsOf) {
      ownDrawsOf = rehearsal;
      ownDraws.clear();
    }
    return ownDraws.computeIfAbsent(missing.getOperation(), it -> ownDraws(rehearsal, it));
  }

  private List<List<Draw>> ownDraws(Rehearsal rehearsal, int operation) {
    var unclaimed = new HashMap<Long, Draw>();
    var own = new ArrayList<List<Draw>>();
    int seen = 0;
    for (var call : rehearsal.calls.values()) {
      for (; seen < call.drawsBefore(); seen++) {
        var draw = rehearsal.names().draws.get(seen);
        unclaimed.put(Keys.number(draw.note().getName()), draw);
      }
      if (call.operation() == operation) {
        // Two readings of the clock can have one key. It then stands for the later.
        var latestFirst =
            call.draws().reversed().stream()
                .flatMap(it -> Stream.ofNullable(unclaimed.remove(it)))
                .toList();
        if (isOpen.test(call)) {
          own.add(latestFirst.reversed());
        }
      }
    }
    return own;
  }

  /**
   * The draws of one kind at lines that the run comes to just once, and the keys that they might
   * take.
   */
  private record Row(List<Draw> draws, List<ByteString> keys) {
    Stream<Item> shifted(int distance) {
      return IntStream.range(0, draws.isEmpty() || distance % keys.size() == 0 ? 0 : draws.size())
          .mapToObj(
              i ->
                  new Item(
                      Map.of(draws.get(i), keys.get(Math.floorMod(i + distance, keys.size())))));
    }
  }

  private Row row(boolean random, List<CallNote> missing) {
    var all = standing.get().names().draws;
    var visits = new HashMap<Long, Integer>();
    for (int i = 0; i < all.size(); i++) {
      long site = all.get(i).note().getSite();
      visits.merge(site, i > 0 && all.get(i - 1).note().getSite() == site ? 0 : 1, Integer::sum);
    }
    Predicate<NameNote> isAlone = note -> visits.getOrDefault(note.getSite(), 0) <= 1;
    var draws =
        all.stream().filter(it -> it.unique() == random && isAlone.test(it.note())).toList();
    var keys = new ArrayList<ByteString>();
    draws.forEach(draw -> keys.add(draw.note().getName()));
    var seen = new HashSet<>(keys);
    missing.stream()
        .flatMap(call -> call.getDrawsList().stream())
        .flatMap(number -> Stream.ofNullable(notes.draws().get(number)))
        .filter(isAlone)
        .map(NameNote::getName)
        .filter(key -> isRandom(key) == random && seen.add(key))
        .forEach(keys::add);
    var sites = keys.stream().flatMap(key -> notes.usesOf(key).stream()).map(NameNote::getSite);
    return sites.distinct().count() > 1 ? new Row(draws, keys) : new Row(List.of(), List.of());
  }

  /** An item may draw a number, read the clock, or do both, with one number or two. */
  private void addShifts(Row numbers, Row readings, int nearest, int farthest) {
    for (int far = nearest; far <= farthest; far++) {
      for (int distance : List.of(-far, far)) {
        proposals.add(() -> numbers.shifted(distance).toList());
        for (int stride : List.of(0, 1, 2)) {
          proposals.add(
              () ->
                  Stream.concat(numbers.shifted(stride * distance), readings.shifted(distance))
                      .toList());
        }
      }
    }
  }

  /** A reading of the clock has a memo, and a random number has none. */
  private boolean isRandom(ByteString key) {
    return calls.answerTo(key) == null;
  }
}
