package dev.fermata.verification.checker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Handling;
import dev.fermata.verification.history.Event.LateResponse;
import dev.fermata.verification.history.Event.Message;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Reply;
import dev.fermata.verification.history.Event.Submission;
import dev.fermata.verification.history.Event.Waiver;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.history.WorkflowHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * All that was recorded of one ended workflow, for its {@link Model} to check, and the violations
 * found so far.
 */
public final class WorkflowEvidence {
  private final Submission submission;
  private final Outcome outcome;
  private final JsonNode input;
  private final List<Call> calls;
  private final List<LateResponse> lateResponses;
  private final List<Reply> replies;
  private final List<Waiver> waivers;
  private final List<Message> messages;
  private final Faults faults;
  private final List<Violation> violations = new ArrayList<>();
  private long readyAt;

  WorkflowEvidence(WorkflowHistory story, Submission submission, Outcome outcome, Faults faults) {
    this.submission = submission;
    this.outcome = outcome;
    this.input = Json.parse(submission.input());
    this.calls = story.calls();
    this.lateResponses = story.lateResponses();
    this.replies = story.replies();
    this.waivers = story.waivers();
    this.messages = story.messages();
    this.faults = faults;
    this.readyAt = submission.beganAt();
  }

  public String id() {
    return submission.workflow();
  }

  public JsonNode input() {
    return input;
  }

  public Outcome outcome() {
    return outcome;
  }

  public JsonNode result() {
    return Json.parse(Objects.requireNonNullElse(outcome.result(), "null"));
  }

  /** The requests that services saw, in order of arrival. */
  public List<Call> calls() {
    return calls;
  }

  /** What the senders of messages were told, in order of time. */
  public List<Message> messages() {
    return messages;
  }

  /** How often an operator had set out to waive its deeds by this time. */
  public long waiversBy(long time) {
    return waivers.stream().filter(waiver -> waiver.beganAt() <= time).count();
  }

  /** The requests of one operation that services saw, in order of arrival. */
  public List<Call> calls(String operation) {
    return calls.stream().filter(call -> call.operation().equals(operation)).toList();
  }

  /**
   * The request whose answer the result quotes. It is a violation if no service had given that
   * answer to this workflow by the time of its outcome.
   */
  public Optional<Call> used(String operation, String ref) {
    for (var call : calls) {
      if (call.ref().equals(ref) && call.operation().equals(operation)) {
        var givenAt = givenAt(call);
        if (givenAt.isPresent()) {
          readyAt = Math.max(readyAt, givenAt.getAsLong());
          return Optional.of(call);
        }
      }
    }
    violates(Rule.TRUE_RESULT, "it used the %s answer '%s', which it never got", operation, ref);
    return Optional.empty();
  }

  /** When the answer to a request left its service, if it ever did. */
  public OptionalLong givenAt(Call call) {
    if (call.handling() == Handling.ANSWERED) {
      return OptionalLong.of(call.answeredAt());
    }
    return replies.stream()
        .filter(reply -> reply.ref().equals(call.ref()))
        .mapToLong(Reply::sentAt)
        .min();
  }

  /** When the response to a request left its service, be it only a 202. */
  long respondedAt(Call call) {
    return lateResponses.stream()
        .filter(late -> late.arrivedAt() == call.arrivedAt() && late.key().equals(call.key()))
        .mapToLong(LateResponse::leftAt)
        .findFirst()
        .orElse(call.answeredAt());
  }

  /** When the cluster first confirmed that it had recorded an answer under this request's key. */
  public OptionalLong confirmedAt(Call call) {
    return replies.stream()
        .filter(reply -> reply.recorded() && reply.key().equals(call.key()))
        .mapToLong(Reply::endedAt)
        .min();
  }

  /** Whether a call may have failed for good: it was rejected, or has used up its attempts. */
  public boolean mayHaveFailed(String operation, String subject, int attempts) {
    var its = calls(operation).stream().filter(call -> call.subject().equals(subject)).toList();
    return its.stream().anyMatch(call -> call.handling() == Handling.REJECTED)
        || its.stream().filter(call -> call.handling().isRetriable()).count() >= attempts;
  }

  /** Whether the workflow lived long enough for a timeout of this length to pass. */
  public boolean outlived(long timeoutMillis) {
    return outcome.seenAt() - submission.beganAt() >= timeoutMillis * 1000;
  }

  /** Whether a fault other than a clean stop may have lost one of its once calls. */
  public boolean mayHaveLostACall() {
    return faults.anyFailureDuring(submission.beganAt(), outcome.seenAt());
  }

  /** Whether a fault may have cost the workflow a worker or a connection. */
  public boolean wasDisturbed() {
    return faults.anyDuring(submission.beganAt(), outcome.seenAt());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  public void violates(Rule rule, String format, @Nullable Object... details) {
    violations.add(new Violation(rule, id() + ": " + format.formatted(details)));
  }

  /** Records a violation: the evidence does not support the abort's reason. */
  public WorkflowEffects abortedWithoutReason() {
    violates(Rule.BUSINESS_REASON, "nothing explains its abort with '%s'", outcome.reason());
    return WorkflowEffects.NONE;
  }

  /** The workflow can't have committed before it was submitted and had the answers it used. */
  long readyAt() {
    return readyAt;
  }

  List<Violation> violations() {
    return violations;
  }
}
