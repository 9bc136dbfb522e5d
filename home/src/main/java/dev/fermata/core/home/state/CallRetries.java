package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.tables.Answers;
import dev.fermata.core.home.tables.Phase;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Segment;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An operator's retry of keyed calls that have used up their attempts. It is a rewind to before
 * their failures, after which they count as given up. So the next run sends them again under their
 * keys, and owes any deed that had followed. An answer that is posted meanwhile takes a failure's
 * place by the same rewind.
 *
 * <p>Invariant: no event of the journal has delivered a failure that is taken back.
 */
public final class CallRetries {
  private static final String FAILED = "failed";

  /** Any other pause waits for another decision, which a retry must not make in passing. */
  private static final Set<String> PAUSES = Set.of(FAILED, "operator");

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
      if (entry != null && entry.isUsedUp()) {
        setGivenAt(calls, entry, progress.getGivenFailures(i).getEvent());
      }
    }
  }

  /**
   * Takes back the failures of a paused workflow's calls, and returns whether there were any.
   *
   * @param name their service, their service and operation, or a key. It may be empty if all are of
   *     one operation. Otherwise some may have been handled long ago
   * @param sparesHandled whether a deed whose failure may have led to another deed, such as a
   *     payment by other means, goes only by its key. False only in older logs
   */
  public static boolean takeBack(WorkflowState workflow, String name, boolean sparesHandled) {
    var calls = workflow.calls();
    int handledUpTo = sparesHandled ? lastAnswerBehindADeed(calls) : 0;
    var named =
        usedUp(calls).stream()
            .filter(it -> goesBy(it.delivery().report(), name))
            .filter(
                it ->
                    !it.isDeed()
                        || it.answeredAs > handledUpTo
                        || it.delivery().idempotencyKey().equals(name))
            .toList();
    long operations = named.stream().map(it -> nameOf(it.delivery().report())).distinct().count();
    if ((name.isEmpty() && operations > 1)
        || !PAUSES.contains(workflow.status().getPaused().getReason())) {
      return false;
    } else if (named.isEmpty()) {
      return calls.answers.unseen().stream()
          .anyMatch(it -> isAnsweredLate(it) && goesBy(it.delivery().report(), name));
    }
    rewindToBefore(workflow, named);
    for (var entry : named) {
      var givenUp = Answers.of(entry.call, Answer.Kind.CANCELLED);
      calls.answers.put(
          entry, entry.answer().getWithdrawn() ? Answers.withdrawn(givenUp) : givenUp);
    }
    return true;
  }

  /**
   * Whether a post can still become the answer of this call, though its attempts are used up. A
   * program that has gone on from the failure is not rewound unasked, but one that has failed is.
   */
  public static boolean awaitsPost(WorkflowState workflow, ByteString call) {
    var entry = workflow.calls().find(call);
    return entry != null
        && entry.isUsedUp()
        && !entry.answer().getWithdrawn()
        && workflow.phase() instanceof Phase.Held(var paused)
        && (!entry.seen || paused.getReason().equals(FAILED));
  }

  /** Puts a post in the place of the failure of a call that {@link #awaitsPost}. */
  static void replaceFailure(WorkflowState workflow, Answer post) {
    var entry = Objects.requireNonNull(workflow.calls().find(post.getCall()));
    rewindToBefore(workflow, List.of(entry));
    entry.delivery().noteLateAnswer();
    workflow.calls().answers.put(entry, entry.delivery().qualify(post));
  }

  private static int lastAnswerBehindADeed(CallTable calls) {
    return Stream.concat(calls.answers.all().stream(), calls.open.stream())
        .filter(it -> it.isDeed() && it.kind != Intent.Kind.REPLY && !it.waived)
        .flatMap(it -> Stream.ofNullable(calls.find(it.restsOn())))
        .mapToInt(it -> it.answeredAs)
        .reduce(0, Math::max);
  }

  private static boolean isAnsweredLate(CallEntry entry) {
    return entry.delivery != null && entry.delivery.isAnsweredLate();
  }

  private static void rewindToBefore(WorkflowState workflow, List<CallEntry> named) {
    var calls = workflow.calls();
    long events = workflow.journal().length();
    long cut = named.stream().mapToLong(it -> it.delivery().givenAt()).reduce(events, Math::min);
    workflow
        .journal()
        .append(Progress.newBuilder().setSegment(Segment.newBuilder().setFrom(cut)).build());
    workflow.chronicle().retried(cut, events);
    leaveOrderOfDeeds(calls, Set.copyOf(named));
    calls.answers.noteRewind();
    named.forEach(entry -> entry.delivery().takeBackFailure());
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
        var restsOn = entry.isDeed() ? instead.get(entry.restsOn()) : null;
        if (restsOn != null) {
          calls.setFacts(entry.allFacts().toBuilder().setRestsOn(restsOn).build());
        }
      }
    }
  }

  private static List<CallEntry> usedUp(CallTable calls) {
    return calls.answers.all().stream().filter(CallEntry::isUsedUp).toList();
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
