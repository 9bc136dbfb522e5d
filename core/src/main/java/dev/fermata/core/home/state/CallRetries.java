package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/**
 * An operator's retry of keyed calls that have used up their attempts. It is a rewind to before
 * their failures, after which they count as given up. So the next run sends them again under their
 * keys, and owes any deed that had followed.
 *
 * <p>Invariant: no event of the journal has delivered a failure that is taken back.
 */
public final class CallRetries {
  /** Any other pause waits for another decision, which a retry must not make in passing. */
  private static final Set<String> PAUSES = Set.of("failed", "operator");

  private CallRetries() {}

  /** Notes where an append gives failures to the program, and which of those it cuts off. */
  static void note(CallTable calls, Progress progress, long events) {
    if (progress.hasSegment() && progress.getSegment().getFrom() < events) {
      usedUp(calls).stream()
          .filter(entry -> entry.delivery().givenAt() >= progress.getSegment().getFrom())
          .forEach(entry -> setGivenAt(calls, entry, Long.MAX_VALUE));
    }
    for (int i = 0; i < progress.getGivenFailuresCount(); i++) {
      var entry = calls.find(progress.getGivenFailures(i).getCall());
      if (entry != null && isUsedUp(entry)) {
        setGivenAt(calls, entry, progress.getGivenFailures(i).getEvent());
      }
    }
  }

  /**
   * Takes back the failures of a paused workflow's calls, and returns whether there were any.
   *
   * @param name their service, their service and operation, or a key. It may be empty if all are of
   *     one operation. Otherwise some may have been handled long ago
   */
  public static boolean takeBack(WorkflowState workflow, String name) {
    var calls = workflow.calls();
    var named = usedUp(calls).stream().filter(it -> goesBy(it.delivery().report(), name)).toList();
    long operations = named.stream().map(it -> nameOf(it.delivery().report())).distinct().count();
    if (named.isEmpty()
        || (name.isEmpty() && operations > 1)
        || !PAUSES.contains(workflow.status().getPaused().getReason())) {
      return false;
    }
    long events = workflow.journal().length();
    long cut = named.stream().mapToLong(it -> it.delivery().givenAt()).reduce(events, Math::min);
    workflow
        .journal()
        .append(Progress.newBuilder().setSegment(Segment.newBuilder().setFrom(cut)).build());
    workflow.chronicle().retried(cut, events);
    leaveOrderOfDeeds(calls, Set.copyOf(named));
    calls.answers.noteRewind();
    for (var entry : named) {
      entry.delivery().takeBackFailure();
      calls.answers.put(entry, Answers.of(entry.call, Answer.Kind.CANCELLED));
    }
    return true;
  }

  /**
   * A deed that left after one of these failures has left before that call's response. So it
   * follows only the response before.
   */
  private static void leaveOrderOfDeeds(CallTable calls, Set<CallEntry> retried) {
    var instead = new HashMap<ByteString, ByteString>();
    var latest = ByteString.EMPTY;
    for (var entry : calls.answers.all()) {
      if (retried.contains(entry)) {
        instead.put(entry.call, latest);
      } else if (entry.isDeed() && Answers.isFromService(entry.answer())) {
        latest = entry.call;
      }
    }
    for (var entries : List.of(calls.answers.all(), calls.open)) {
      for (var entry : entries) {
        var after = entry.isDeed() ? instead.get(entry.allFacts().getAfter()) : null;
        if (after != null) {
          calls.setFacts(entry.allFacts().toBuilder().setAfter(after).build());
        }
      }
    }
  }

  private static List<CallEntry> usedUp(CallTable calls) {
    return calls.answers.all().stream().filter(CallRetries::isUsedUp).toList();
  }

  private static boolean isUsedUp(CallEntry entry) {
    return entry.delivery != null && entry.delivery.isUsedUp();
  }

  private static void setGivenAt(CallTable calls, CallEntry entry, long event) {
    entry.delivery().setGivenAt(event);
    calls.changed(entry);
  }

  private static boolean goesBy(CallReport call, String name) {
    return List.of(
            "", Namespace.localName(call.getService()), nameOf(call), call.getIdempotencyKey())
        .contains(name);
  }

  private static String nameOf(CallReport call) {
    return Namespace.localName(call.getService()) + "/" + call.getOperation();
  }
}
