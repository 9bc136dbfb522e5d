package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CommitActions.Confirm;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.Prepares;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prepares what a run has staged with {@code atCommit}, once it has returned. No program sees a
 * vote, so it is no event: the call table alone says how far it has come.
 *
 * <p>Invariant: a workflow that waits for one service's vote holds only those of services whose
 * names sort before it, and nothing at any shard. So no waits between services form a cycle.
 */
final class Vote {
  private static final String VETOED = "vetoed";
  private static final String NO_VOTE = "no-vote";

  private final KnownCalls calls;
  private final Names names;

  private final List<Confirm> asked = new ArrayList<>();

  Vote(KnownCalls calls, Names names) {
    this.calls = calls;
    this.names = names;
  }

  /** Those that have said yes, and the one that is awaited. */
  List<Confirm> asked() {
    return asked;
  }

  /** Returns null once all have said yes. */
  @Nullable Pause take(Branch root) {
    var participants = new ArrayList<>(root.commitActions.getParticipantsList());
    participants.sort(Comparator.comparing(Intent::getService));

    for (var participant : participants) {
      var key = keyInForce(participant.getCall());
      asked.add(Confirm.newBuilder().setCall(key).build());
      var answer = calls.answerTo(key);
      if (!calls.isAwaited(key)) {
        calls.attach(participant.toBuilder().setCall(key).build(), root);
        calls.use(key);
      }
      if (answer == null) {
        return new Pause.Waiting(List.of());
      } else if (answer.getKind() != Answer.Kind.VALUE) {
        return failure(participant, answer);
      }
    }
    return null;
  }

  /** A service refuses a key that it has released. */
  private ByteString keyInForce(ByteString first) {
    for (var key = first; ; key = names.successor(key)) {
      var answer = calls.answerTo(key);
      if (!calls.isReleased(key) && (answer == null || answer.getKind() != Answer.Kind.CANCELLED)) {
        return key;
      }
    }
  }

  /** Only a no aborts. A fault must not cost a workflow that may have run for days. */
  private static Pause failure(Intent participant, Answer answer) {
    var name = Namespace.localName(participant.getService()) + "/" + participant.getOperation();
    int status = answer.getKind() == Answer.Kind.FAILED ? answer.getStatus() : 0;
    var detail =
        status == 0
            ? "%s did not answer in time.".formatted(name)
            : "%s answered with status %d: %s"
                .formatted(name, status, Descriptions.clip(answer.getBody()));
    return Prepares.isVeto(status)
        ? new Stop(VETOED, detail).pause()
        : new Stop(NO_VOTE, detail + "\nNothing is committed or held. Resume it to ask again.")
            .pause(true);
  }
}
