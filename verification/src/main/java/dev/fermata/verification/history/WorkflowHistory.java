package dev.fermata.verification.history;

import dev.fermata.verification.history.Event.Call;
import dev.fermata.verification.history.Event.Cancellation;
import dev.fermata.verification.history.Event.Outcome;
import dev.fermata.verification.history.Event.Refusal;
import dev.fermata.verification.history.Event.Reply;
import dev.fermata.verification.history.Event.Submission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** All that was seen of one workflow or transaction. Each list is in order of time. */
public final class WorkflowHistory {
  private final String id;
  private final List<Event.OfWorkflow> events = new ArrayList<>();

  WorkflowHistory(String id) {
    this.id = id;
  }

  void add(Event.OfWorkflow event) {
    events.add(event);
  }

  public String id() {
    return id;
  }

  /** The first submission; a client may repeat it. */
  public Optional<Submission> submission() {
    return all(Submission.class, Submission::beganAt).stream().findFirst();
  }

  public boolean refused() {
    return events.stream().anyMatch(Refusal.class::isInstance);
  }

  /** Whether a client had set out to cancel it by this time. */
  public boolean cancelledBy(long time) {
    return events.stream()
        .anyMatch(event -> event instanceof Cancellation cancel && cancel.beganAt() <= time);
  }

  /** The final status, as it was first seen. */
  public Optional<Outcome> outcome() {
    return outcomes().stream().findFirst();
  }

  public List<Outcome> outcomes() {
    return all(Outcome.class, Outcome::seenAt);
  }

  public List<Call> calls() {
    return all(Call.class, Call::arrivedAt);
  }

  public List<Event.LateResponse> lateResponses() {
    return all(Event.LateResponse.class, Event.LateResponse::leftAt);
  }

  public List<Event.Lease> leases() {
    return all(Event.Lease.class, Event.Lease::from);
  }

  public List<Event.Waiver> waivers() {
    return all(Event.Waiver.class, Event.Waiver::beganAt);
  }

  public List<Event.Message> messages() {
    return all(Event.Message.class, Event.Message::seenAt);
  }

  public List<Reply> replies() {
    return all(Reply.class, Reply::sentAt);
  }

  private <E> List<E> all(Class<E> kind, ToLongFunction<E> time) {
    var found = new ArrayList<E>();
    for (var event : events) {
      if (kind.isInstance(event)) {
        found.add(kind.cast(event));
      }
    }
    found.sort(Comparator.comparingLong(time));
    return found;
  }
}
