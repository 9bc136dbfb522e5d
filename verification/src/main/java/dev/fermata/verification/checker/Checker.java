package dev.fermata.verification.checker;

import dev.fermata.verification.checker.WorkflowEffects.Delta;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Event.Fault;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Read;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.History;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a history against every {@link Rule}. Each workflow is first checked alone, by the model
 * of its type. Then all are replayed in order of position, which checks strict serializability. The
 * history must begin with empty channels, and end with an outcome for all that was accepted.
 */
public final class Checker {
  private final Map<String, Model> models;
  private final Limits limits;
  private final Faults faults;
  private final Repeats repeats;
  private final Majorities majorities;

  /** What checking one workflow has found. */
  private record Finding(
      List<Violation> violations, @Nullable Step step, List<CallViews.View> views, int repeats) {
    static Finding of(WorkflowHistory story, String complaint) {
      var violation = new Violation(Rule.ONE_OUTCOME, story.id() + ": " + complaint);
      return new Finding(List.of(violation), null, List.of(), 0);
    }
  }

  private Checker(History history, Map<String, Model> models, Limits limits) {
    this.models = models;
    this.limits = limits;
    this.faults = new Faults(history.all(Fault.class), limits.inFlightMicros());
    this.repeats = new Repeats(faults, limits);
    this.majorities = new Majorities(history, limits.clockErrorMicros());
  }

  /** Checks a history of transactions and purchases. */
  public static Verdict check(History history, Limits limits) {
    return check(history, limits, Map.of());
  }

  /** Checks a history that also has other types of workflow, given a model for each. */
  public static Verdict check(History history, Limits limits, Map<String, Model> others) {
    var models = new TreeMap<>(others);
    models.put(Submission.TRANSACTION, new TransactionModel());
    models.put("purchase", new PurchaseModel());
    return new Checker(history, models, limits).judge(history);
  }

  /** Whether this very commit changed a tuple, according to the model of its type. */
  public static boolean changedTuples(History history, Outcome commit, Map<String, Model> models) {
    var story =
        history.stories().stream()
            .filter(it -> it.id().equals(commit.workflow()))
            .findFirst()
            .orElseThrow();
    var submission = story.submission().orElseThrow();
    var evidence = new WorkflowEvidence(story, submission, commit, new Faults(List.of(), 0));
    var model = Objects.requireNonNull(models.get(submission.type()), submission.type());
    return !model.judge(evidence).deltas().isEmpty();
  }

  private Verdict judge(History history) {
    var violations = new ArrayList<Violation>();
    var serial = new ArrayList<Step>();
    var views = new ArrayList<CallViews.View>();
    long repeated = 0;
    for (var finding : List.copyOf(history.stories()).parallelStream().map(this::judge).toList()) {
      violations.addAll(finding.violations());
      views.addAll(finding.views());
      repeated += finding.repeats();
      if (finding.step() != null) {
        serial.add(finding.step());
      }
    }
    history.all(Read.class).forEach(read -> serial.add(new Step.Look(read)));
    serial.sort(Step.SERIAL_ORDER);
    violations.addAll(SerialRun.judge(serial, new CallViews(views, limits.clockErrorMicros())));
    violations.addAll(RealTime.judge(serial, limits.clockErrorMicros()));
    violations.addAll(ChangePages.judge(history.all(Event.ChangePage.class), serial));
    violations.addAll(ReservedAborts.judge(history, serial, limits));
    return conclude(history, repeated, violations);
  }

  private Verdict conclude(History history, long repeated, List<Violation> violations) {
    var aborts = new TreeMap<String, Long>();
    long commits = 0;
    long calls = 0;
    for (var story : history.stories()) {
      calls += story.calls().size();
      var outcome = story.outcome().orElse(null);
      if (outcome != null && outcome.reason() != null) {
        aborts.merge(outcome.reason(), 1L, Long::sum);
      } else if (outcome != null && isWorkflow(story)) {
        commits++;
      }
    }
    if (commits < limits.minCommits()) {
      violations.add(
          new Violation(
              Rule.PROGRESS,
              "%d workflows committed; it takes %d".formatted(commits, limits.minCommits())));
    }
    return new Verdict(
        commits, aborts, history.all(Read.class).size(), calls, repeated, violations);
  }

  private static boolean isWorkflow(WorkflowHistory story) {
    return story.submission().filter(s -> !s.type().equals(Submission.TRANSACTION)).isPresent();
  }

  private Finding judge(WorkflowHistory story) {
    var submission = story.submission().orElse(null);
    var outcomes = story.outcomes();
    if (submission == null) {
      return Finding.of(story, "it was seen to run, but nobody submitted it");
    }
    if (story.refused()) {
      return outcomes.isEmpty() && story.calls().isEmpty()
          ? new Finding(List.of(), null, List.of(), 0)
          : Finding.of(story, "it was refused, and yet it ran");
    }
    if (outcomes.isEmpty()) {
      return Finding.of(story, "it never ended");
    }
    var ended = new WorkflowEvidence(story, submission, outcomes.getFirst(), faults);
    for (var later : outcomes.subList(1, outcomes.size())) {
      if (!agree(ended.outcome(), later)) {
        ended.violates(Rule.ONE_OUTCOME, "%s changed to %s", ended.outcome(), later);
      }
    }
    var leases = new LeaseBook(evidence -> ended.violates(Rule.ONE_LEASE, "%s", evidence));
    for (var it : story.leases()) {
      leases.leased(it.key(), it.id(), false, it.until() - it.from(), it.from(), it.from());
    }
    return judge(ended, submission, story.cancelledBy(ended.outcome().seenAt()));
  }

  private Finding judge(WorkflowEvidence ended, Submission submission, boolean mayBeCancelled) {
    var model =
        Objects.requireNonNull(
            models.get(submission.type()),
            () -> "Give the checker a model of " + submission.type());
    boolean cancelled = mayBeCancelled && "cancelled".equals(ended.outcome().reason());
    var workflowEffects = cancelled ? WorkflowEffects.NONE : model.judge(ended);
    if (ended.outcome().committed()) {
      majorities.judge(ended, workflowEffects);
      model.promises().forEach(operation -> requireDelivery(ended, operation));
    } else if (ended.calls().stream().anyMatch(model::followsCommit)) {
      ended.violates(Rule.TRUE_RESULT, "it aborted, and yet made a call that waits for the commit");
    }
    model.judgeRequests(ended);
    int repeated = repeats.judge(ended, model);
    var views =
        ended.calls().stream()
            .map(call -> new CallViews.View(call, model.viewBehind(ended, call)))
            .filter(view -> !view.observations().isEmpty())
            .toList();
    return new Finding(
        ended.violations(), place(ended, submission, workflowEffects), views, repeated);
  }

  private static void requireDelivery(WorkflowEvidence ended, String operation) {
    var attempts = ended.calls(operation).stream().map(Event.Call::handling).toList();
    if (!attempts.contains(Event.Handling.ANSWERED)
        && !attempts.contains(Event.Handling.DEFERRED)) {
      ended.violates(Rule.DELIVERED, "its call of '%s' was dropped after %s", operation, attempts);
    }
  }

  private static @Nullable Step place(
      WorkflowEvidence ended, Submission submission, WorkflowEffects workflowEffects) {
    var outcome = ended.outcome();
    if (!outcome.committed() && workflowEffects.observations().isEmpty()) {
      return null;
    }
    if (outcome.position() == null) {
      ended.violates(Rule.SERIAL_ORDER, "%s has no position", outcome);
      return null;
    }
    return outcome.committed()
        ? new Step.Commit(
            ended.id(),
            outcome.position(),
            submission.beganAt(),
            outcome.seenAt(),
            canonical(workflowEffects))
        : new Step.Abort(ended.id(), outcome.position(), submission.beganAt(), workflowEffects);
  }

  private static WorkflowEffects canonical(WorkflowEffects workflowEffects) {
    return new WorkflowEffects(
        workflowEffects.observations(),
        workflowEffects.deltas().stream()
            .map(d -> new Delta(d.channel(), d.key(), Json.canonical(d.tuple()), d.count()))
            .toList());
  }

  private static boolean agree(Outcome one, Outcome other) {
    return Objects.equals(one.position(), other.position())
        && Objects.equals(one.reason(), other.reason())
        && Json.parse(String.valueOf(one.result()))
            .equals(Json.parse(String.valueOf(other.result())));
  }
}
