package dev.fermata.core.workflow;

import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.matching.PageCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Runs a copy of a workflow ahead, to see which calls it would make. Nothing is sent, stored or
 * noted. A timer ends at once, and a call without an answer is lent another call's.
 */
final class Rehearsal {
  /**
   * A call of the rehearsal.
   *
   * @param place its branch's place and how many calls of its operation that had made, hashed
   * @param guessed whether its branch's latest answer from some other operation was a guess
   * @param draws the {@link RecentDraws} that led up to it
   * @param drawsBefore how many of the rehearsal's draws came before it
   * @param timersBefore likewise
   */
  record Call(
      long place,
      long request,
      int operation,
      boolean guessed,
      String text,
      List<Long> draws,
      int drawsBefore,
      int timersBefore,
      long path) {}

  record Loan(Answer answer, boolean isGuess) {}

  /** The calls by their places, in the order in which they were made. */
  final Map<Long, Call> calls = new LinkedHashMap<>();

  final Set<Long> requests = new HashSet<>();

  /** The requests of those calls that are not {@linkplain Call#guessed guessed}. */
  final Set<Long> sureRequests = new HashSet<>();

  private final Interpreter interpreter;
  private final KnownCalls table;
  private final JournalTail journal;
  private final BranchScheduler scheduler;
  private final Map<Long, Integer> counts = new HashMap<>();
  private final Map<Integer, Call> latest = new HashMap<>();

  /** For each branch, the operations whose latest answers are guesses. */
  private final Map<Integer, Set<Integer>> guesses = new HashMap<>();

  /** How many more rounds of answers are lent. That ends a program which asks until it is told. */
  private int rounds;

  private long moves;
  private boolean isStopped;

  Rehearsal(Interpreter interpreter, KnownCalls table, JournalTail journal) {
    this.interpreter = interpreter;
    this.table = table;
    this.journal = journal;
    scheduler = new BranchScheduler(interpreter, table, journal);
    rounds = 2 * table.size() + 16;
    moves = table.size() / 16 + interpreter.tree().branches().size() - interpreter.computeUnits();
    interpreter.callListener = this::made;
  }

  Names names() {
    return interpreter.names();
  }

  PageCache pageCache() {
    return interpreter.channels().pageCache();
  }

  /** Whether the program has failed or aborted, or would have gone on asking. */
  boolean isStopped() {
    return isStopped || rounds < 0;
  }

  /** The work that it has done, in moves. */
  long cost() {
    return moves + interpreter.computeUnits();
  }

  /** Makes one move. Returns false at the end of the program, or if it can get no further. */
  boolean next(long wallMillis, Function<Call, Loan> lender) {
    moves++;
    journal.setTime(wallMillis);
    table.notes().setFrozen(true);
    try {
      return interpreter.returnedRoot() == null && (scheduler.next(wallMillis) || lend(lender));
    } catch (PageCache.PageWanted _) {
      return true;
    } catch (Throwable thrown) {
      if (Stop.between(thrown) == null) {
        throw thrown;
      }
      isStopped = true;
      return false;
    } finally {
      table.notes().setFrozen(false);
    }
  }

  private void made(Branch branch, Intent intent) {
    int operation = Requests.operation(intent);
    long series = Keys.mix(branch.place, operation);
    long place = Keys.mix(series, counts.merge(series, 1, Integer::sum));
    guessesOf(branch).remove(operation);
    long request = Keys.request(interpreter.start().getSecret(), intent);
    boolean guessed = !guessesOf(branch).isEmpty();
    var call =
        new Call(
            place,
            request,
            operation,
            guessed,
            textOf(intent),
            branch.recentDraws.asList(),
            names().draws.size(),
            names().timers.size(),
            branch.path);
    if (!call.guessed()) {
      sureRequests.add(request);
    }
    calls.put(place, call);
    requests.add(call.request());
    latest.put(branch.number(), call);
  }

  static String textOf(Intent call) {
    return call.getService()
        + "/"
        + call.getOperation()
        + " "
        + Descriptions.clip(call.getRequest());
  }

  private Set<Integer> guessesOf(Branch branch) {
    return guesses.computeIfAbsent(branch.number(), _ -> new HashSet<>(2));
  }

  /** Answers the open calls, or else the shortest timers. Returns false if there are none. */
  private boolean lend(Function<Call, Loan> lender) {
    var _ = table.drainIntents();
    var timers = new ArrayList<Intent>();
    boolean lent = false;
    moves += interpreter.tree().branches().size() / 16;
    for (var branch : List.copyOf(interpreter.tree().branches())) {
      var intent = branch.waitingFor == null ? null : branch.waitingFor.awaitedCall();
      if (intent == null || table.isHeld(intent.getCall())) {
        continue;
      }
      if (intent.getKind() == Intent.Kind.TIMER) {
        timers.add(intent);
      } else {
        var call =
            latest.getOrDefault(
                branch.number(),
                new Call(0, 0, Requests.operation(intent), true, "", List.of(), 0, 0, 0));
        var loan = lender.apply(call);
        if (loan.isGuess()) {
          guessesOf(branch).add(call.operation());
        }
        table.answer(
            loan.answer().toBuilder().clearTimeoutMillis().setCall(intent.getCall()).build());
        lent = true;
      }
    }
    long shortest = timers.stream().mapToLong(Intent::getTimeoutMillis).min().orElse(0);
    for (var timer : timers) {
      if (!lent && timer.getTimeoutMillis() == shortest) {
        table.answer(
            Answer.newBuilder().setCall(timer.getCall()).setKind(Answer.Kind.TIMED_OUT).build());
      }
    }
    return (lent || !timers.isEmpty()) && rounds-- > 0;
  }
}
