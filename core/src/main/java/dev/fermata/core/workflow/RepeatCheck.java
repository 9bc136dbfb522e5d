package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.CallNote;
import dev.fermata.core.schema.journal.NameNote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a rewound workflow and its new calls. It decides when a {@link DrawSearch} is
 * needed, and keeps what the searches have found. Without cut-off calls it does nothing.
 */
final class RepeatCheck {
  /** The moves that one run may spend on rehearsals. Each search gets half of the rest. */
  private static final long MAX_MOVES = 200_000;

  private final ByteString secret;
  private final long replayedUntil;
  private final Set<Long> foreseen = new HashSet<>(0);
  private final Set<Notes.Identity> searchedDraws = new HashSet<>(0);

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
      KnownCalls calls, Names names, LongFunction<Rehearsal> rehearsals) {
    if (!calls.notes().isFull() || names.draws.isEmpty() || budget <= 1) {
      return null;
    }
    if (cutOff == null) {
      cutOff = new ArrayList<>(calls.notes().calls());
    }
    // Only a timer's note names a program.
    cutOff.removeIf(
        it ->
            it.getProgram() != 0 || names.isUsed(it.getCall()) || !calls.isRecorded(it.getCall()));
    if (cutOff.isEmpty()) {
      return null;
    }
    if (lastCutOff == 0) {
      lastCutOff = cutOff.stream().mapToInt(CallNote::getOrder).max().orElseThrow();
      for (; calls.answerTo(keyOfCostlySearch()) != null; costlySearches++) {
        budget /= 2;
      }
    }
    var operations = cutOff.stream().map(CallNote::getOperation).collect(Collectors.toSet());
    boolean needed = false;
    for (var call : calls.unsentCalls()) {
      if (operations.contains(Requests.operation(call)) || operations.contains(0)) {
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

  /** Notes what a search has found. Returns the first event that a moved draw precedes, or -1. */
  long finish(DrawSearch search, KnownCalls calls, Names names) {
    if (search.budgetLeft() < budget / 2) {
      var _ = calls.memo(keyOfCostlySearch(), ByteString.EMPTY);
      costlySearches++;
    }
    budget += search.budgetLeft();
    foreseen.addAll(search.foreseen());
    search.draws().forEach(draw -> searchedDraws.add(draw.identity()));
    if (!search.hasMoves()) {
      return -1;
    }
    var planned = new HashSet<NameNote>();
    for (var draw : search.draws()) {
      planned.add(draw.note());
      calls.notes().move(draw.note());
    }
    return names.draws.stream()
        .filter(draw -> !planned.contains(draw.note()))
        .mapToLong(Names.Draw::event)
        .findFirst()
        .orElse(-1);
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

  /** The key of the memo which says that the workflow was paused for this call. */
  ByteString keyOfPause(Rehearsal.Call call) {
    return Keys.derive(secret, call.request(), "paused", ByteString.EMPTY);
  }
}
