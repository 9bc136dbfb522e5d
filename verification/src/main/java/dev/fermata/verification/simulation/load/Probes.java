package dev.fermata.verification.simulation.load;

import dev.fermata.examples.classics.probes.Conflicts;
import dev.fermata.examples.classics.probes.Waiting;
import dev.fermata.verification.checker.Model;
import dev.fermata.verification.checker.Rule;
import dev.fermata.verification.checker.WorkflowEffects;
import dev.fermata.verification.checker.WorkflowEvidence;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.history.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Models of those of the classic programs that the simulation runs. */
final class Probes {
  private Probes() {}

  static WorkflowEffects increment(WorkflowEvidence ended) {
    var key = Models.input(ended, Conflicts.Increment.class).key();
    var observed = Models.result(ended, Conflicts.Observed.class);
    judgeGate(ended, observed.approval());
    return WorkflowEffects.changing(
        List.of(
            Models.delta("counters", key, new Conflicts.Counter(observed.saw()), -1),
            Models.delta("counters", key, new Conflicts.Counter(observed.saw() + 1), 1)));
  }

  static WorkflowEffects book(WorkflowEvidence ended) {
    var book = Models.input(ended, Conflicts.Book.class);
    var observed = Models.result(ended, Conflicts.Observed.class);
    judgeGate(ended, observed.approval());
    var slot = new Event.Query("bookings", book.room(), Json.write(Map.of("slot", book.slot())));
    var booking = new Conflicts.Booking(book.slot(), ended.id());
    return new WorkflowEffects(
        List.of(Models.exactly(observed.saw(), slot)),
        observed.saw() == 0
            ? List.of(Models.delta("bookings", book.room(), booking, 1))
            : List.of());
  }

  /** One that stops short has seen the queue empty but for what it took. */
  static WorkflowEffects work(WorkflowEvidence ended) {
    var work = Models.input(ended, Conflicts.Work.class);
    var worked = Models.result(ended, Conflicts.Worked.class);
    judgeGate(ended, worked.approval());
    var deltas = new ArrayList<WorkflowEffects.Delta>();
    for (long job : worked.jobs()) {
      deltas.add(Models.delta("jobs", work.queue(), new Conflicts.Job(job), -1));
      deltas.add(Models.delta("done", work.queue(), new Conflicts.Done(job, ended.id()), 1));
    }
    int taken = worked.jobs().size();
    var nothingElse = Models.exactly(taken, Event.Query.all("jobs", work.queue()));
    return new WorkflowEffects(taken < work.jobs() ? List.of(nothingElse) : List.of(), deltas);
  }

  /** A take that timed out has seen that there was nothing to take. */
  static WorkflowEffects receive(WorkflowEvidence ended) {
    var receive = Models.input(ended, Waiting.Receive.class);
    var text = ended.result().path("text");
    if (text.isTextual()) {
      var letter = new Waiting.Letter(text.asText());
      return WorkflowEffects.changing(List.of(Models.delta("mail", receive.box(), letter, -1)));
    }
    if (!ended.outlived(receive.timeoutMs())) {
      ended.violates(
          Rule.TRUE_RESULT, "it gave up before its %d ms were over", receive.timeoutMs());
    }
    return WorkflowEffects.observing(Models.exactly(0, Event.Query.all("mail", receive.box())));
  }

  /** The probes do not catch a failed call, and so end with it. */
  static Model gated(Model model) {
    return ended -> {
      if (ended.outcome().committed()) {
        return model.judge(ended);
      }
      boolean failed = ended.mayHaveFailed("approve", "", model.attempts(ended));
      return failed && "failed".equals(ended.outcome().reason())
          ? WorkflowEffects.NONE
          : ended.abortedWithoutReason();
    };
  }

  private static void judgeGate(WorkflowEvidence ended, @Nullable String approval) {
    if (approval != null) {
      var _ = ended.used("approve", approval);
    }
  }
}
