package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Deadline;
import dev.fermata.core.schema.Delta;
import dev.fermata.core.schema.Ending;
import dev.fermata.core.schema.History;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.journal.Event;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.workflow.Branch;
import dev.fermata.core.workflow.BranchScheduler;
import dev.fermata.core.workflow.Checkpoints;
import dev.fermata.core.workflow.Conversation;
import dev.fermata.core.workflow.Descriptions;
import dev.fermata.core.workflow.Interpreter;
import dev.fermata.core.workflow.JournalTail;
import dev.fermata.core.workflow.Keys;
import dev.fermata.core.workflow.KnownCalls;
import dev.fermata.core.workflow.Program;
import dev.fermata.core.workflow.Replies;
import dev.fermata.core.workflow.Reply;
import dev.fermata.core.workflow.Stop;
import dev.fermata.core.workflow.Wait;
import dev.fermata.core.workflow.WorkflowSummary;
import dev.fermata.core.workflow.matching.PageCache;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a history for inspection. It makes the same moves as an {@code Execution}, but stops
 * before any that would add an event, so it never needs the space or a service.
 */
public final class TracedReplay {
  private static final int MAX_BRANCHES = WorkflowSummary.MAX_BRANCHES;
  private static final int MAX_EFFECTS = 300;

  /** Twice the branches that can live at once, so that a sweep removes at least half. */
  private static final int MAX_UNSHOWN = 20_000;

  /**
   * Something that a program asks for, and of which the journal has no event yet.
   *
   * @param identity equal in two replays if they ask for the same
   */
  public record Request(List<?> identity, String text) {}

  private static final class JournalEnds extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final class Lifetime {
    final Branch branch;
    final long from;
    long until;

    Lifetime(Branch branch, long from) {
      this.branch = branch;
      this.from = from;
      this.until = from;
    }
  }

  private final History history;
  private final int maxEntries;
  private final KnownCalls calls;
  private final JournalTail journal;
  private final Interpreter interpreter;
  private final Deque<WorkflowSummary.Entry> entries = new ArrayDeque<>();
  private final List<Lifetime> living = new ArrayList<>();
  private final Deque<Lifetime> ended = new ArrayDeque<>();

  /** The branches that found no room among the living, oldest first. Some may have ended. */
  private final Deque<Lifetime> unshown = new ArrayDeque<>();

  private int noticed;
  private long omittedEntries;
  private long wallMillis;
  private @Nullable Ending ending;

  private TracedReplay(Program program, History history, int maxEntries) {
    this.history = history;
    this.maxEntries = maxEntries;
    // Without the facts nothing is renamed, other than by the journal.
    calls = KnownCalls.of(history.toBuilder().clearFacts().build());
    journal = JournalTail.of(history);
    interpreter =
        new Interpreter(
            program, history.getStart(), calls, journal, Conversation.Inherited.from(history));
    interpreter.conversation().isOnlyReplayed = true;
  }

  /** Replays to the end of the history, and describes the last {@code maxEntries} events. */
  public static TracedReplay of(Program program, History history, int maxEntries) {
    var tracedReplay = new TracedReplay(program, history, maxEntries);
    tracedReplay.run();
    return tracedReplay;
  }

  /**
   * The same for another program than the workflow's. A new patch is false wherever it is asked.
   */
  public static TracedReplay ofAnother(Program program, History history, int maxEntries) {
    var tracedReplay = new TracedReplay(program, history, maxEntries);
    var _ =
        tracedReplay
            .interpreter
            .patches()
            .takeOver(history, MigrationBaseline.getDefaultInstance(), Map.of());
    tracedReplay.run();
    return tracedReplay;
  }

  /** How the program ended. Null if it still waits where the history ends. */
  public @Nullable Ending ending() {
    return ending;
  }

  /** Whether the program asked for something other than what the journal recorded. */
  public boolean hasDiverged() {
    return ending != null && ending.getCause() == Ending.Cause.DIVERGED;
  }

  /** Returns the number of the event before which the replay stopped. */
  public long position() {
    return journal.position();
  }

  public List<Delta> staged() {
    return interpreter.channels().deltas();
  }

  /** Returns the calls and starts that are staged for after the commit. */
  public List<Request> stagedActions() {
    var actions = new ArrayList<Request>();
    for (var branch : interpreter.tree().branches()) {
      for (var call : branch.commitActions.getCallsList()) {
        var text =
            "the call %s %s"
                .formatted(Descriptions.subject(call), Descriptions.clip(call.getRequest()));
        actions.add(new Request(List.of("call", Keys.request(ByteString.EMPTY, call)), text));
      }
      for (var start : branch.commitActions.getWorkflowsList()) {
        var text =
            "the start of %s %s"
                .formatted(
                    Namespace.localName(start.getType()), Descriptions.clip(start.getInput()));
        actions.add(new Request(List.of("start", start.getType(), start.getInput()), text));
      }
    }
    return actions;
  }

  /** Returns what the branches wait for where the history ends. Empty if the program has ended. */
  public List<Request> waits() {
    var waits = new ArrayList<Request>();
    for (var branch : interpreter.tree().branches()) {
      var wait = branch.waitingFor;
      if (wait != null && ending == null) {
        var need = Descriptions.need(branch, wait);
        var request = need.request() == null ? "" : " " + need.request();
        var text = "%s %s%s (%s)".formatted(need.verb(), need.subject(), request, need.at());
        var call = wait.awaitedCall();
        var key = call == null ? ByteString.EMPTY : call.getCall();
        waits.add(new Request(List.of(branch.number(), wait.verb(), wait.digest(), key), text));
      }
    }
    return waits;
  }

  /** Returns the failures of branches that are not joined yet. Empty if the program has ended. */
  public List<Request> failures() {
    var failures = new ArrayList<Request>();
    for (var branch : interpreter.tree().branches()) {
      if (branch.outcome instanceof Reply.Failure failure && ending == null) {
        var type = failure.exception().getClass().getName();
        var text = "%s (%s)".formatted(type, failure.where());
        failures.add(new Request(List.of(branch.number(), type), text));
      }
    }
    return failures;
  }

  /** Returns why the branch that waits for this call could not read this answer, or empty. */
  public Optional<String> problemWithAnswer(ByteString call, ByteString body) {
    for (var branch : interpreter.tree().branches()) {
      if (branch.waitingFor instanceof Wait.Calling calling
          && calling.intent().getCall().equals(call)) {
        var answer = Answer.newBuilder().setCall(call).setBody(body).build();
        if (Replies.to(calling, answer, branch.location()) instanceof Reply.Failure failure) {
          return Optional.of(String.valueOf(failure.exception().getMessage()));
        }
      }
    }
    return Optional.empty();
  }

  public WorkflowSummary summary() {
    return summary(List.of());
  }

  public WorkflowSummary summary(List<Deadline> deadlines) {
    var byCall = new HashMap<ByteString, Instant>();
    deadlines.forEach(it -> byCall.put(it.getCall(), Instant.ofEpochMilli(it.getWallMillis())));
    var staged = staged();
    var claims = interpreter.channels().claims().all();
    return new WorkflowSummary(
        history.getCheckpoint().getAt(),
        position(),
        interpreter.tree().forked(),
        Stream.concat(living.stream(), ended.stream())
            .map(lifetime -> branchSummary(lifetime, byCall))
            .sorted(Comparator.comparingInt(WorkflowSummary.BranchSummary::number))
            .toList(),
        List.copyOf(entries),
        staged.stream()
            .limit(MAX_EFFECTS)
            .map(it -> WorkflowSummary.Effect.of(it, interpreter.namespace()))
            .toList(),
        interpreter.reservations().granted().limit(MAX_EFFECTS).toList(),
        claims.stream().limit(MAX_EFFECTS).map(Descriptions::claim).toList(),
        new WorkflowSummary.Omitted(
            omittedEntries,
            Math.max(0, staged.size() - MAX_EFFECTS),
            Math.max(0, claims.size() - MAX_EFFECTS)));
  }

  private void run() {
    journal.beforeEach(this::note);
    try {
      begin();
      var branchScheduler = new BranchScheduler(interpreter, calls, journal);
      // What comes after the journal is the worker's to decide, and it may never have an answer.
      do {
        followBranches();
      } while (interpreter.returnedRoot() == null && branchScheduler.nextWithoutNews(0));
      var root = interpreter.returnedRoot();
      if (root != null) {
        var _ = interpreter.deltas();
        ending = Ending.newBuilder().setCommitted(true).setResult(interpreter.result(root)).build();
      }
    } catch (JournalEnds | PageCache.PageWanted _) {
      // The replay has reached the end of the recorded history.
    } catch (DamagedCheckpointException e) {
      ending = new Stop(Stop.HALTED, String.valueOf(e.getMessage())).pause().ending();
    } catch (Throwable thrown) {
      var stop = Stop.between(thrown);
      if (stop == null) {
        throw thrown;
      }
      ending = stop.pause().ending();
    }
    followBranches();
  }

  private void begin() {
    if (history.getCheckpoint().getAt() > 0) {
      Checkpoints.restore(interpreter, history.getCheckpoint().getState());
    } else {
      interpreter.tree().fork(null, interpreter.program().root(interpreter));
    }
  }

  private void note(Branch branch, Event event) {
    if (journal.expected() == null) {
      throw new JournalEnds();
    }
    if (event.getRecordedWallMillis() != 0) {
      wallMillis = event.getRecordedWallMillis();
    }
    var wait = branch.waitingFor;
    if (wait != null && history.getUntil() - position() <= maxEntries) {
      boolean receives = event.getVerb() == Event.Verb.RECEIVE;
      var message = receives ? interpreter.mailroom().nextOf(event.getSubject()) : null;
      var need = message == null ? Descriptions.need(branch, wait) : Descriptions.arrival(message);
      var outcome = Descriptions.outcome(event, wait, calls);
      var time = wallMillis == 0 ? null : Instant.ofEpochMilli(wallMillis).toString();
      entries.add(new WorkflowSummary.Entry(position(), branch.number(), need, outcome, time));
    } else if (wait != null) {
      omittedEntries++;
    }
  }

  /** Updates the branches' lifetimes. At the limit, the earliest ended branches are forgotten. */
  private void followBranches() {
    for (var lives = living.iterator(); lives.hasNext(); ) {
      var lifetime = lives.next();
      lifetime.until = position();
      if (lifetime.branch.outcome != null) {
        lives.remove();
        ended.add(lifetime);
      }
    }
    for (; noticed < interpreter.tree().forked(); noticed++) {
      var newBranch = interpreter.tree().find(noticed);
      if (newBranch != null) {
        (living.size() < MAX_BRANCHES && unshown.isEmpty() ? living : unshown)
            .add(new Lifetime(newBranch, position()));
      }
    }
    while (living.size() < MAX_BRANCHES && !unshown.isEmpty()) {
      var next = unshown.remove();
      if (next.branch.outcome == null) {
        next.until = position();
        living.add(next);
      }
    }
    if (unshown.size() > MAX_UNSHOWN) {
      unshown.removeIf(lifetime -> lifetime.branch.outcome != null);
    }
    while (living.size() + ended.size() > MAX_BRANCHES) {
      ended.remove();
    }
  }

  private WorkflowSummary.BranchSummary branchSummary(
      Lifetime lifetime, Map<ByteString, Instant> deadlines) {
    var branch = lifetime.branch;
    var state =
        switch (branch.outcome) {
          case null -> branch.waitingFor == null && ending != null ? "failed" : "waiting";
          case Reply.Value _ -> "returned";
          case Reply.Failure _ -> "failed";
          case Reply.Cancelled _ -> "cancelled";
        };
    return new WorkflowSummary.BranchSummary(
        branch.number(),
        branch.parentNumber == Branch.NO_PARENT ? null : branch.parentNumber,
        lifetime.from,
        lifetime.until,
        state,
        branch.waitingFor == null ? null : need(branch, branch.waitingFor, deadlines));
  }

  private WorkflowSummary.Need need(Branch branch, Wait wait, Map<ByteString, Instant> deadlines) {
    var call = wait.awaitedCall();
    var deadline = call == null ? null : deadlines.get(call.getCall());
    var need = Descriptions.need(branch, wait);
    boolean open =
        wait instanceof Wait.Calling
            && call != null
            && history.getOpenCallsList().contains(call.getCall());
    return new WorkflowSummary.Need(
        need.verb(),
        need.subject(),
        need.request(),
        need.at(),
        deadline == null ? null : deadline.toString(),
        open && call != null
            ? IdempotencyKeys.of(call.getCall()).substring(0, WorkflowSummary.CALL_NAME_CHARS)
            : null);
  }
}
