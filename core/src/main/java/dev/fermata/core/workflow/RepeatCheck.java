package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.NameNote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a rewound workflow and its new calls. It decides when a {@link DrawSearch} is
 * needed, and keeps what the searches have found. Without cut-off calls it does nothing.
 *
 * <p>A search cannot go back behind a checkpoint, and has a budget. A call that may be a repeat and
 * that no search could examine is {@linkplain #unexamined reported}, so that an operator decides.
 */
final class RepeatCheck {
  /** The moves that one run may spend on rehearsals. Each search gets half of the rest. */
  private static final long MAX_MOVES = 200_000;

  private final ByteString secret;
  private final long replayedUntil;
  private final Set<Long> foreseen = new HashSet<>(0);
  private final Set<Notes.Identity> searchedDraws = new HashSet<>(0);

  /** The keys of the timers and of the reserved calls that a search has looked at. */
  private final Set<ByteString> searchedCalls = new HashSet<>(0);

  /**
   * The requests that a whole search has examined, with their draws in reach. A call is also known
   * by its operation and its draws, if the clock had yet to be read for it.
   */
  private final Set<Long> examined = new HashSet<>(0);

  /** The requests that the latest search expects, and that rest on no guess. */
  private Set<Long> expected = Set.of();

  /** The recorded calls that this run has not made. Null until they are first needed. */
  private @Nullable List<CallNote> cutOff;

  private long budget = MAX_MOVES;

  /** The order of the last call that was cut off, which stands for this run; or 0. */
  private int lastCutOff;

  private int costlySearches;

  RepeatCheck(ByteString secret, long replayedUntil) {
    this.replayedUntil = replayedUntil;
    this.secret = secret;
  }

  /**
   * Returns the search that must come before the next drain, if any. A new draw needs one as well
   * as a new call, since a checkpoint may put it out of reach.
   */
  @Nullable DrawSearch searchBeforeDrain(
      KnownCalls calls, Names names, CutOffCalls cutOffCalls, LongFunction<Rehearsal> rehearsals) {
    var reserved = cutOffCalls.reserved();
    boolean hasDraws = !names.draws.isEmpty() || !names.lookalikes.isEmpty();
    if ((!hasDraws && names.timers.isEmpty() && reserved.isEmpty()) || budget <= 1) {
      return null;
    }
    var cutOff = cutOff(calls, names);
    if (cutOff.isEmpty()) {
      return null;
    }
    var operations = cutOff.stream().map(CallNote::getOperation).collect(Collectors.toSet());
    boolean needed = searchedCalls.addAll(reserved);
    for (var timer : names.timers) {
      needed |=
          timer.event() >= replayedUntil
              && searchedCalls.add(timer.note().getCall())
              && isInDoubt(timer, calls, names);
    }
    for (var lookalike : names.lookalikes) {
      needed |= searchedDraws.add(lookalike.fork().identity());
    }
    for (var call : calls.unsentCalls()) {
      if (hasDraws && (operations.contains(Requests.operation(call)) || operations.contains(0))) {
        needed |= foreseen.add(Keys.request(secret, call));
      }
    }
    for (var draw : names.draws) {
      needed |= draw.event() >= replayedUntil && searchedDraws.add(draw.identity());
    }
    if (!needed || budget <= 1) {
      return null;
    }
    budget /= 2;
    return new DrawSearch(calls, names, cutOff, rehearsals, budget);
  }

  private List<CallNote> cutOff(KnownCalls calls, Names names) {
    if (!calls.notes().isFull()) {
      return List.of();
    }
    if (cutOff == null) {
      cutOff = new ArrayList<>(calls.notes().calls());
    }
    // Only a timer's note names a program.
    cutOff.removeIf(
        it ->
            it.getProgram() != 0 || names.isUsed(it.getCall()) || !calls.isRecorded(it.getCall()));
    if (lastCutOff == 0 && !cutOff.isEmpty()) {
      lastCutOff = cutOff.stream().mapToInt(CallNote::getOrder).max().orElseThrow();
      for (; calls.answerTo(keyOfCostlySearch()) != null; costlySearches++) {
        budget /= 2;
      }
    }
    return cutOff;
  }

  /** Whether a later search may need the draws that a checkpoint would put out of its reach. */
  boolean needsDraws(KnownCalls calls, Names names) {
    return (!names.draws.isEmpty()
            && cutOff(calls, names).stream().anyMatch(call -> call.getDrawsCount() > 0))
        || (!names.lookalikes.isEmpty() && !cutOff(calls, names).isEmpty());
  }

  /** Whether it is a timer of an earlier run, ahead of a call that is cut off. */
  private static boolean isInDoubt(Names.Timer timer, KnownCalls calls, Names names) {
    var call = Foresight.callAfter(timer, calls.notes());
    return call != null && !names.isUsed(call.getCall());
  }

  /** Notes a checkpoint that was taken though it {@link #needsDraws}. */
  void losesDraws(KnownCalls calls) {
    var _ = calls.memo(keyOfRun("out of reach"), ByteString.EMPTY);
  }

  /** Returns an unsent call that may repeat a cut-off one, and that no search has examined. */
  @Nullable Intent unexamined(KnownCalls calls, Names names) {
    if (calls.notes().draws().isEmpty() || !calls.hasUnsentCall()) {
      return null;
    }
    var missing = missing(calls, names);
    if (missing.isEmpty() || calls.answerTo(keyOfUnexamined()) != null) {
      return null;
    }
    var isInReach = inReach(names.draws);
    var isInQuestion = isInReach.or(lost(calls, isInReach)).and(key -> !names.hasKnownItem(key));
    for (var call : calls.unsentCalls()) {
      int operation = Requests.operation(call);
      var draws = calls.drawsBefore(call);
      if (!examined.contains(Keys.request(secret, call))
          && !examined.contains(hashOf(operation, draws))
          && differs(operation, draws, isInQuestion, missing)) {
        return call;
      }
    }
    return null;
  }

  private static long hashOf(int operation, List<Long> draws) {
    return draws.stream().reduce((long) operation, Keys::mix);
  }

  private List<CallNote> missing(KnownCalls calls, Names names) {
    return cutOff(calls, names).stream()
        .filter(call -> call.getDrawsCount() > 0 && !expected.contains(call.getRequest()))
        .toList();
  }

  private static Predicate<Long> inReach(List<Names.Draw> draws) {
    return draws.stream().map(it -> Keys.number(it.note().getName())).collect(Collectors.toSet())
        ::contains;
  }

  /** Other draws behind a checkpoint came before the rewind, so they are as they were. */
  private Predicate<Long> lost(KnownCalls calls, Predicate<Long> isInReach) {
    return calls.answerTo(keyOfRun("out of reach")) == null ? _ -> false : isInReach.negate();
  }

  /** Whether a call follows a draw in question that a missing call of its operation did not. */
  private static boolean differs(
      int operation, List<Long> draws, Predicate<Long> isInQuestion, List<CallNote> missing) {
    var inQuestion = draws.stream().filter(isInQuestion).toList();
    return !inQuestion.isEmpty()
        && missing.stream()
            .anyMatch(
                it -> it.getOperation() == operation && !it.getDrawsList().containsAll(inQuestion));
  }

  /** Notes what a search has found. Returns the first event that must be made anew, or -1. */
  long finish(DrawSearch search, KnownCalls calls, Names names, CutOffCalls cutOffCalls) {
    if (search.budgetLeft() < budget / 2) {
      var _ = calls.memo(keyOfCostlySearch(), ByteString.EMPTY);
      costlySearches++;
    }
    budget += search.budgetLeft();
    foreseen.addAll(search.foreseen());
    expected =
        search.expectedCalls().stream()
            .filter(call -> !call.guessed())
            .map(Rehearsal.Call::request)
            .collect(Collectors.toSet());
    if (!search.isCutShort()) {
      var missing = missing(calls, names);
      var comingReadings =
          search.draws().stream()
              .filter(draw -> !draw.unique() && calls.answerTo(draw.note().getName()) == null)
              .map(draw -> Keys.number(draw.note().getName()))
              .collect(Collectors.toSet());
      var isLost = lost(calls, inReach(search.draws()));
      search.expectedCalls().stream()
          .filter(call -> !differs(call.operation(), call.draws(), isLost, missing))
          .forEach(
              call -> {
                examined.add(call.request());
                if (!call.guessed() && call.draws().stream().anyMatch(comingReadings::contains)) {
                  examined.add(hashOf(call.operation(), call.draws()));
                }
              });
    }
    search.draws().forEach(draw -> searchedDraws.add(draw.identity()));
    var run = search.expectedRun();
    if (run == null) {
      return -1;
    }
    var left = Foresight.leftByTheirMakers(cutOffCalls.reserved(), run, calls.notes());
    left.forEach(cutOffCalls::unreserve);
    long first = Math.min(retireTimers(run, calls, names, cutOffCalls), move(search, calls, names));
    if (!left.isEmpty()) {
      cutOffCalls.reserved().forEach(searchedCalls::remove);
      // Later answers have passed these. What nobody has seen yet is done again in the old order.
      first = Math.min(first, Math.max(replayedUntil, names.drainedEvents()));
    }
    return first == Long.MAX_VALUE ? -1 : first;
  }

  /** A timer that starts again makes all later ones of its branch do so too. */
  private long retireTimers(Rehearsal run, KnownCalls calls, Names names, CutOffCalls cutOffCalls) {
    long first = Long.MAX_VALUE;
    var paths = new HashSet<Long>();
    for (var timer : run.names().timers) {
      var key = timer.note().getCall();
      searchedCalls.add(key);
      if (timer.event() >= replayedUntil
          && !paths.contains(timer.path())
          && Foresight.wasForAnotherItem(timer, run, calls.notes())) {
        paths.add(timer.path());
        cutOffCalls.retire(key);
        for (var begun : names.timers) {
          first = begun.note().getCall().equals(key) ? Math.min(first, begun.event()) : first;
        }
      }
    }
    return first;
  }

  private long move(DrawSearch search, KnownCalls calls, Names names) {
    if (!search.hasMoves()) {
      return Long.MAX_VALUE;
    }
    var forks = new HashSet<Notes.Identity>();
    for (var fork : search.movedForks()) {
      forks.add(fork.identity());
      calls.notes().move(fork.note());
    }
    var planned = new HashSet<NameNote>();
    for (var draw : search.draws()) {
      planned.add(draw.note());
      calls.notes().move(draw.note());
    }
    return Stream.concat(
            names.draws.stream().filter(draw -> !planned.contains(draw.note())),
            names.lookalikes.stream()
                .map(Names.Lookalike::fork)
                .filter(fork -> forks.contains(fork.identity())))
        .mapToLong(Names.Draw::event)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the search's suspects, other than those for which an operator has resumed the workflow.
   */
  List<Rehearsal.Call> suspects(DrawSearch search, KnownCalls calls) {
    return search.suspects().stream().filter(it -> calls.answerTo(keyOfPause(it)) == null).toList();
  }

  /** A memo counts each costly search, since a sandbox loads the workflow anew for every call. */
  private ByteString keyOfCostlySearch() {
    return Keys.derive(secret, Keys.mix(lastCutOff, costlySearches), "search", ByteString.EMPTY);
  }

  /** The key of the memo which says that this run was paused for calls that were not examined. */
  ByteString keyOfUnexamined() {
    return keyOfRun("unexamined");
  }

  private ByteString keyOfRun(String purpose) {
    return Keys.derive(secret, lastCutOff, purpose, ByteString.EMPTY);
  }

  /** The key of the memo which says that the workflow was paused for this call. */
  ByteString keyOfPause(Rehearsal.Call call) {
    return Keys.derive(secret, call.request(), "paused", ByteString.EMPTY);
  }
}
