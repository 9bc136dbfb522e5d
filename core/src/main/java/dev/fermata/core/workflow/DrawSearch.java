package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Found;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.workflow.Names.Draw;
import dev.fermata.core.workflow.Notes.Identity;
import dev.fermata.core.workflow.Rehearsal.Call;
import dev.fermata.core.workflow.Shifts.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the draws that a rewind has given to the wrong items. Nothing says which item a draw in a
 * loop is for, so this asks the program itself, in {@link Rehearsal}s:
 *
 * <ol>
 *   <li>As things stand, does it leave out a call that was cut off, and make a new one instead?
 *   <li>If so, does it make the very same request again when its draws are {@linkplain Shifts
 *       shifted}, or are those of {@link OtherLines}, or when a {@link Names.Lookalike} has an old
 *       path?
 *   <li>If so, which draws does that request need? Each test takes back about half of the shift.
 *   <li>With just those moved, does it still make all the other recorded calls? Then they stay
 *       moved.
 * </ol>
 *
 * <p>So a draw changes only if that saves a call from being repeated, whatever the program computes
 * from it. If step 4 fails, the call is a {@linkplain #suspects suspect}, and the workflow is
 * paused.
 *
 * <p>A program that checks its answers stops at its first new call, over the answer that it is
 * lent. It hides its later draws, and a shift of its earlier ones stops it sooner. So the search
 * ends with {@linkplain #nextStep steps}, each of which moves only the draws of the new calls.
 */
final class DrawSearch {
  private static final Answer EMPTY_ANSWER =
      Answer.newBuilder().setBody(ByteString.copyFromUtf8("{}")).build();

  /** Steps that have saved no call end once they have used one in so many of the moves left. */
  private static final int UNCHARGED_SHARE = 4;

  /**
   * @param items the draws that move together, or none if they are those of whole sites
   */
  private record Shift(Map<Identity, ByteString> keys, List<List<Draw>> items) {}

  private final KnownCalls calls;
  private final Notes notes;
  private final Names names;
  private final List<CallNote> cutOff;
  private final Set<Long> cutOffRequests;
  private final LongFunction<Rehearsal> rehearsals;
  private final Map<Find, Found> pages = new HashMap<>();
  private final Map<Integer, Answer> answersByOperation = new HashMap<>();
  private final ArrayDeque<Shift> guesses = new ArrayDeque<>();

  /** The cut-off calls that some shift has brought back. */
  private final Set<Call> evidence = new LinkedHashSet<>();

  /** The keys that only this run has drawn. A draw that must give up its key takes one of them. */
  private final Set<ByteString> newKeys = new HashSet<>();

  private long budget;
  private long from = Long.MAX_VALUE;
  private List<Site> sites = List.of();
  private Supplier<@Nullable Shift> shifts = () -> null;

  /** Whether calls count that may rest on a guessed answer. */
  private boolean guessing;

  /** The best keys so far, and their rehearsal. */
  private Map<Identity, ByteString> best = new HashMap<>();

  /**
   * Whether the program may stop at a new call, or other draws have made it end sooner or later.
   * Only then are steps tried.
   */
  private boolean needsSteps;

  private Iterator<List<OtherLines.Item>> steps = Collections.emptyIterator();
  private @Nullable BulkSteps bulkSteps;
  private @Nullable Rehearsal stepsFrom;

  /**
   * The budget before the steps, until one has saved a call; otherwise 0. Steps that save nothing
   * are not charged, so that they pause no workflow whose requests have merely changed.
   */
  private long refund;

  /** Whether the steps may use the whole budget, and the search is cut short if that runs out. */
  private boolean mustFinishSteps;

  private boolean hasMoves;
  private boolean hasBegun;
  private boolean isCutShort;
  private Rehearsal standing;
  private @Nullable Rehearsal running;
  private Consumer<Rehearsal> then;

  /**
   * @param cutOffCalls the recorded calls that this run has not made
   * @param rehearsals makes a rehearsal that begins before a given event
   * @param budget how many moves all rehearsals may make
   */
  DrawSearch(
      KnownCalls calls,
      Names names,
      List<CallNote> cutOffCalls,
      LongFunction<Rehearsal> rehearsals,
      long budget) {
    this.calls = calls;
    this.notes = calls.notes();
    this.names = names;
    this.rehearsals = rehearsals;
    this.budget = budget;
    cutOff = cutOffCalls;
    cutOffRequests = cutOff.stream().map(CallNote::getRequest).collect(Collectors.toSet());
    notes.calls().stream()
        .sorted(Comparator.comparingInt(CallNote::getOrder))
        .forEach(
            call -> {
              var answer = calls.answerTo(call.getCall());
              if (answer != null && answer.getKind() == Answer.Kind.VALUE) {
                answersByOperation.put(call.getOperation(), answer);
              }
            });
    running = standing = rehearsals.apply(from);
    then = this::begin;
  }

  /** Searches on. Returns null once it has finished, and otherwise what it must pause for. */
  @Nullable Pause run(long wallMillis, BooleanSupplier shouldYield) {
    for (Rehearsal rehearsal; (rehearsal = running) != null; ) {
      var find = rehearsal.pageCache().wanted();
      if (find != null) {
        var page = pages.get(find);
        if (page == null) {
          return new Pause.Reading(find);
        }
        rehearsal.pageCache().found(page);
      } else if (rehearsal.cost() >= budget) {
        budget = 0;
        isCutShort = refund == 0 || mustFinishSteps;
        running = null;
      } else if (!rehearsal.next(wallMillis, this::answerFor)) {
        budget -= rehearsal.cost();
        running = null;
        then.accept(rehearsal);
      } else if (shouldYield.getAsBoolean()) {
        return new Pause.Preempted();
      }
    }
    return null;
  }

  void found(Found found) {
    var find = Objects.requireNonNull(running).pageCache().wanted();
    pages.put(Objects.requireNonNull(find), found);
  }

  long budgetLeft() {
    return refund == 0 ? budget : refund;
  }

  /** Whether the budget ran out before all shifts were tried. */
  boolean isCutShort() {
    return isCutShort;
  }

  /** The calls that the workflow has made since its checkpoint, and is expected to make. */
  Collection<Call> expectedCalls() {
    return standing.calls.values();
  }

  /** The requests that the workflow is expected to make. They need no further search. */
  Set<Long> foreseen() {
    var foreseen = new HashSet<>(standing.requests);
    unsettled()
        .forEach(
            it ->
                foreseen.remove(Objects.requireNonNull(standing.calls.get(it.place())).request()));
    return foreseen;
  }

  /** The draws that the workflow has made since its checkpoint, and is expected to make. */
  List<Draw> draws() {
    return standing.names().draws;
  }

  /** The rehearsal of what the workflow is expected to do, or null if that got to no end. */
  @Nullable Rehearsal expectedRun() {
    return hasBegun ? standing : null;
  }

  /** The forks that are to take the paths of cut-off ones. */
  List<Draw> movedForks() {
    return standing.names().lookalikes.stream()
        .filter(it -> it.paths().contains(it.fork().note().getName()))
        .map(Names.Lookalike::fork)
        .toList();
  }

  /** Whether some draws are to take other keys, as {@link #draws} has them. */
  boolean hasMoves() {
    return hasMoves;
  }

  /** Returns the cut-off calls that the workflow is going to repeat with other draws. */
  List<Call> suspects() {
    return unsettled().filter(call -> !call.guessed()).toList();
  }

  private Stream<Call> unsettled() {
    return evidence.stream()
        .filter(call -> !standing.requests.contains(call.request()))
        .filter(call -> Stream.ofNullable(standing.calls.get(call.place())).anyMatch(this::isNew));
  }

  /** Step 1. The first rehearsal has gone on from where the workflow stands. */
  private void begin(Rehearsal first) {
    hasBegun = true;
    if (!mayRepeat()) {
      return;
    }
    Stream.concat(names.draws.stream(), first.names().draws.stream())
        .filter(Draw::isNew)
        .forEach(draw -> newKeys.add(draw.note().getName()));
    first.names().draws.forEach(draw -> best.put(draw.identity(), draw.note().getName()));
    var proposals = new Shifts(first.names().draws, notes, newKeys);
    sites = proposals.sites;
    sites.forEach(site -> site.draws().forEach(this::reach));
    var operations = operationsOfNewCalls();
    var missing =
        cutOff.stream()
            .filter(call -> isMissing(call) && operations.contains(call.getOperation()))
            .toList();
    needsSteps = mayStopAtANewCall(missing.size());
    proposals.propose(missing, this::isMissing);
    var otherLines = otherLines();
    otherLines.propose(missing, this::isMissing);
    var oldPaths = oldPaths(names.lookalikes, first.names().lookalikes);
    shifts =
        () -> {
          if (!oldPaths.isEmpty()) {
            return shiftOf(oldPaths.remove());
          }
          var inOrder = shiftOf(otherLines.nextInOrder());
          if (inOrder != null) {
            return inOrder;
          }
          var keys = proposals.next();
          return keys == null ? shiftOf(otherLines.next()) : new Shift(keys, List.of());
        };
    nextShift();
  }

  /** If its very first call is new, no shift can show that by making it stop sooner. */
  private boolean mayStopAtANewCall(int missing) {
    var open = standing.calls.values().stream().filter(this::isNew).toList();
    boolean oneInEachBranch = open.stream().map(Call::path).distinct().count() == open.size();
    return standing.isStopped() || (oneInEachBranch && (open.size() == 1 || open.size() < missing));
  }

  private OtherLines otherLines() {
    return new OtherLines(calls, () -> standing, call -> isNew(call) || call.guessed());
  }

  /** First all lookalikes take their likeliest paths. Then each tries each of its own. */
  private static ArrayDeque<List<OtherLines.Item>> oldPaths(
      List<Names.Lookalike> started, List<Names.Lookalike> coming) {
    var all = Stream.concat(started.stream(), coming.stream()).toList();
    var proposals = new LinkedHashSet<List<OtherLines.Item>>();
    proposals.add(
        all.stream()
            .map(it -> new OtherLines.Item(Map.of(it.fork(), it.paths().getFirst())))
            .toList());
    for (var it : all) {
      it.paths()
          .forEach(path -> proposals.add(List.of(new OtherLines.Item(Map.of(it.fork(), path)))));
    }
    proposals.remove(List.<OtherLines.Item>of());
    return new ArrayDeque<>(proposals);
  }

  private @Nullable Shift shiftOf(List<OtherLines.Item> items) {
    var keys = new HashMap<Identity, ByteString>();
    items.forEach(item -> item.keys().forEach((draw, key) -> keys.put(draw.identity(), key)));
    var draws = items.stream().map(item -> List.copyOf(item.keys().keySet())).toList();
    draws.forEach(item -> item.forEach(this::reach));
    return items.isEmpty() ? null : new Shift(keys, draws);
  }

  /** Makes rehearsals begin early enough to give this draw another key. */
  private void reach(Draw draw) {
    from = Math.min(from, draw.event());
  }

  private boolean isMissing(CallNote call) {
    return !requestsOf(standing).contains(call.getRequest());
  }

  private Set<Long> requestsOf(Rehearsal rehearsal) {
    return guessing ? rehearsal.requests : rehearsal.sureRequests;
  }

  /** Includes 0 if there are any, since a note of format 7 has that for its operation. */
  private Set<Integer> operationsOfNewCalls() {
    return standing.calls.values().stream()
        .filter(call -> isNew(call) || call.guessed())
        .flatMap(call -> Stream.of(call.operation(), 0))
        .collect(Collectors.toSet());
  }

  private boolean mayRepeat() {
    var operations = operationsOfNewCalls();
    return cutOff.stream().anyMatch(it -> isMissing(it) && operations.contains(it.getOperation()));
  }

  /** Step 2. Shifts that worked only with a guessed answer are tried again at the end. */
  private void nextShift() {
    var sure = guessing ? null : shifts.get();
    guessing = sure == null;
    var shift = guessing ? guesses.poll() : sure;
    var next = shift == null && needsSteps ? nextStep() : shift;
    if (next != null && mayRepeat()) {
      var shifted = new HashMap<>(best);
      shifted.putAll(next.keys());
      rehearse(shifted, rehearsal -> look(next, shifted, rehearsal));
    }
  }

  /** Begins anew whenever draws have moved, since the program may then get to another call. */
  private @Nullable Shift nextStep() {
    if (stepsFrom != standing) {
      refund = stepsFrom == null ? Math.max(1, budget) : 0;
      stepsFrom = standing;
      mustFinishSteps = stopsAtItsFirstNewCall();
      steps = otherLines().forOpenCalls(missingInTurn());
      bulkSteps = new BulkSteps(sites, standing, this::isNew);
    }
    boolean mayGoOn = refund == 0 || mustFinishSteps || refund - budget < refund / UNCHARGED_SHARE;
    if (!mayGoOn) {
      return null;
    }
    return shiftOf(steps.hasNext() ? steps.next() : Objects.requireNonNull(bulkSteps).next());
  }

  /**
   * Whether a loop has made only old calls so far, and stops at a new one. Nothing then suggests
   * that its requests have changed, so it has likelier lost many items in a row.
   */
  private boolean stopsAtItsFirstNewCall() {
    var open = standing.calls.values().stream().filter(this::isNew).toList();
    if (open.size() != 1) {
      return false;
    }
    var call = open.getFirst();
    int lastCutOff = cutOff.stream().mapToInt(CallNote::getOrder).max().orElse(0);
    return standing.calls.values().stream()
            .dropWhile(it -> it.place() != call.place())
            .skip(1)
            .noneMatch(it -> it.path() == call.path() && it.operation() == call.operation())
        && notes.calls().stream()
            .noneMatch(it -> it.getOperation() == call.operation() && it.getOrder() > lastCutOff);
  }

  /** The missing calls in their old order, from the one after the last that has come back. */
  private List<CallNote> missingInTurn() {
    int passed =
        cutOff.stream().filter(it -> !isMissing(it)).mapToInt(CallNote::getOrder).max().orElse(0);
    return cutOff.stream()
        .filter(this::isMissing)
        .sorted(
            Comparator.comparing((CallNote it) -> it.getOrder() < passed)
                .thenComparingInt(CallNote::getOrder))
        .toList();
  }

  private void look(Shift shift, Map<Identity, ByteString> shifted, Rehearsal rehearsal) {
    var gained = new HashSet<Long>();
    boolean later = false;
    needsSteps |= rehearsal.calls.size() != standing.calls.size();
    for (var call : rehearsal.calls.values()) {
      var instead = standing.calls.get(call.place());
      if (cutOffRequests.contains(call.request())
          && !requestsOf(standing).contains(call.request())
          && (instead == null || isNew(instead) || instead.guessed())) {
        evidence.add(call);
        later |= call.guessed() && !guessing;
        if (guessing || !call.guessed()) {
          gained.add(call.request());
        }
      }
    }
    if (later) {
      guesses.add(shift);
    }
    if (gained.isEmpty()) {
      nextShift();
    } else if (!shift.items().isEmpty()) {
      var attribution = new Attribution(shifted, gained, List.of());
      attribution.addItems(shift.items());
      attribution.run(this::nextShift);
    } else {
      // The draws of one item move together if they can, which keeps the sites in step.
      var changed =
          sites.stream()
              .filter(site -> shift.keys().containsKey(site.draws().getFirst().identity()))
              .toList();
      var together = new Attribution(shifted, gained, List.of(changed));
      var apart = new Attribution(shifted, gained, changed.stream().map(List::of).toList());
      together.run(changed.size() > 1 ? () -> apart.run(this::nextShift) : this::nextShift);
    }
  }

  /**
   * Steps 3 and 4, by group testing: for each bit of an item's number, one test takes back the
   * items that have it, and one the others. A request that survives a test needs none of those.
   */
  private final class Attribution {
    /** The draws with this item's number, at the sites of this group. */
    private record Unit(int group, int item) {}

    private final Map<Identity, ByteString> shifted;
    private final Map<Draw, Unit> units = new LinkedHashMap<>();
    private final ArrayDeque<Predicate<Unit>> tests = new ArrayDeque<>();

    /** For each request, the tests that it has survived. */
    private final Map<Long, List<Predicate<Unit>>> survived = new HashMap<>();

    Attribution(Map<Identity, ByteString> shifted, Set<Long> gained, List<List<Site>> groups) {
      this.shifted = shifted;
      gained.forEach(request -> survived.put(request, new ArrayList<>()));
      for (int group = 0; group < groups.size(); group++) {
        addGroup(group, groups.get(group));
      }
    }

    private void addGroup(int group, List<Site> members) {
      int fewest = members.stream().mapToInt(site -> site.draws().size()).min().orElseThrow();
      int items = 2;
      for (var site : members) {
        int stride = Shifts.stride(site.draws().size(), fewest);
        items = Math.max(items, site.draws().size() / stride);
        for (int i = 0; i < site.draws().size(); i++) {
          units.put(site.draws().get(i), new Unit(group, i / stride));
        }
      }
      addTests(group, items);
    }

    void addItems(List<List<Draw>> items) {
      for (int i = 0; i < items.size(); i++) {
        for (var draw : items.get(i)) {
          units.put(draw, new Unit(0, i));
        }
      }
      addTests(0, items.size());
    }

    private void addTests(int group, int items) {
      for (int bit = 1; bit < items; bit <<= 1) {
        int mask = bit;
        tests.add(unit -> unit.group() == group && (unit.item() & mask) == 0);
        tests.add(unit -> unit.group() == group && (unit.item() & mask) != 0);
      }
    }

    void run(Runnable ifItFails) {
      var test = tests.poll();
      if (test == null) {
        verify(ifItFails);
        return;
      }
      rehearse(
          shiftedOnly(test.negate()),
          rehearsal -> {
            survived.forEach(
                (request, passed) -> {
                  if (requestsOf(rehearsal).contains(request)) {
                    passed.add(test);
                  }
                });
            run(ifItFails);
          });
    }

    private void verify(Runnable ifItFails) {
      Predicate<Unit> needed =
          unit ->
              survived.values().stream()
                  .anyMatch(passed -> passed.stream().noneMatch(test -> test.test(unit)));
      var keys = withoutTwins(shiftedOnly(needed));
      rehearse(
          keys,
          rehearsal -> {
            if (!rehearsal.names().hasTwinDraws
                && requestsOf(rehearsal).containsAll(survived.keySet())
                && standing.sureRequests.stream()
                    .allMatch(it -> rehearsal.sureRequests.contains(it) || recordedAs(it) == null)
                && (!guessing
                    || standing.requests.stream()
                        .allMatch(
                            it -> rehearsal.requests.contains(it) || recordedAs(it) == null))) {
              needsSteps |= rehearsal.calls.size() != standing.calls.size();
              hasMoves = true;
              best = keys;
              standing = rehearsal;
              nextShift();
            } else {
              ifItFails.run();
            }
          });
    }

    private Map<Identity, ByteString> shiftedOnly(Predicate<Unit> which) {
      var keys = new HashMap<>(best);
      units.forEach(
          (draw, unit) ->
              keys.put(draw.identity(), keyOf(draw, which.test(unit) ? shifted : best)));
      return keys;
    }
  }

  /** Gives a new key to each draw whose key has moved to another. */
  private Map<Identity, ByteString> withoutTwins(Map<Identity, ByteString> keys) {
    var inUse = new HashSet<>(keys.values());
    for (var site : sites) {
      var moved = new HashSet<ByteString>();
      site.draws().stream()
          .filter(draw -> !keyOf(draw, keys).equals(keyOf(draw, best)))
          .forEach(draw -> moved.add(keyOf(draw, keys)));
      var spare =
          site.keys().stream().filter(it -> newKeys.contains(it) && !inUse.contains(it)).iterator();
      for (var draw : site.draws()) {
        var key = keyOf(draw, keys);
        if (key.equals(keyOf(draw, best)) && moved.contains(key)) {
          key = spare.hasNext() ? spare.next() : unusedAfter(key, inUse);
          inUse.add(key);
          keys.put(draw.identity(), key);
        }
      }
    }
    var fromOtherLines = new HashSet<ByteString>();
    draws().stream()
        .filter(draw -> !keyOf(draw, keys).equals(keyOf(draw, best)))
        .forEach(draw -> fromOtherLines.add(keyOf(draw, keys)));
    for (var draw : draws()) {
      var key = keyOf(draw, keys);
      if (key.equals(keyOf(draw, best)) && fromOtherLines.contains(key)) {
        key = unusedAfter(key, inUse);
        inUse.add(key);
        keys.put(draw.identity(), key);
        reach(draw);
      }
    }
    return keys;
  }

  private ByteString unusedAfter(ByteString key, Set<ByteString> inUse) {
    var next = names.successor(key);
    while (inUse.contains(next) || !notes.usesOf(next).isEmpty()) {
      next = names.successor(next);
    }
    return next;
  }

  private static ByteString keyOf(Draw draw, Map<Identity, ByteString> keys) {
    return keys.getOrDefault(draw.identity(), draw.note().getName());
  }

  private void rehearse(Map<Identity, ByteString> keys, Consumer<Rehearsal> next) {
    var rehearsal = rehearsals.apply(from);
    rehearsal.names().impose(keys);
    budget -= keys.size() / 16;
    running = rehearsal;
    then = next;
  }

  private boolean isNew(Call call) {
    return recordedAs(call.request()) == null;
  }

  private @Nullable ByteString recordedAs(long request) {
    return notes.callsAsking(request).stream().filter(calls::isRecorded).findFirst().orElse(null);
  }

  /** Prefers the answer that the call in this place really has, since a program may check it. */
  private Rehearsal.Loan answerFor(Call call) {
    var key = recordedAs(standing.calls.getOrDefault(call.place(), call).request());
    var answer = key == null ? null : calls.answerTo(key);
    return answer != null && answer.getKind() != Answer.Kind.CANCELLED
        ? new Rehearsal.Loan(answer, false)
        : new Rehearsal.Loan(answersByOperation.getOrDefault(call.operation(), EMPTY_ANSWER), true);
  }
}
