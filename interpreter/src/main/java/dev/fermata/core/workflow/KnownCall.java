package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.format.Timeouts;
import org.jspecify.annotations.Nullable;

/** One call, timer, message or memo among the {@link KnownCalls}, which alone change it. */
final class KnownCall {
  final ByteString key;

  /** Whether the home has this call, or gets it with the current drain. */
  boolean recorded;

  /** Whether it belongs to this run. Until then nothing is sent or delivered for its waiter. */
  boolean used;

  /** Null for a memo, and until it is recorded. */
  @Nullable CallFacts facts;

  /** For a deed that this run has sent: what its label is made of, if a rewind comes. */
  @Nullable Intent sent;

  @Nullable Answer answer;
  int place;
  @Nullable Branch waiter;

  /** What the waiter asked. */
  @Nullable Intent intent;

  /** The size of what the waiter asked. */
  int awaitedBytes;

  /** It is a keyed call that was given up, and its waiter needs its answer. */
  boolean wantedAgain;

  /** The timeout that the home has for it while it is open, or -1 if that is unknown. */
  long timeoutMillis = -1;

  KnownCall(ByteString key) {
    this.key = key;
  }

  @Nullable CallFacts labelledFacts() {
    return facts == null || sent == null
        ? facts
        : facts.toBuilder().setLabel(Descriptions.label(sent)).build();
  }

  boolean isTimer() {
    return intent != null && intent.getKind() == Intent.Kind.TIMER;
  }

  /** For a timer, the key of the first one that any run had in its place. Otherwise null. */
  @Nullable ByteString origin() {
    if (facts == null || facts.getKind() != Intent.Kind.TIMER) {
      return null;
    }
    return facts.getPreceding().isEmpty() ? key : facts.getPreceding();
  }

  /** Whether its answer only says that an earlier run had stopped waiting. */
  boolean isGivenUp() {
    return answer != null && intent != null && Timeouts.isGivenUp(answer, intent);
  }

  boolean hasFired() {
    return origin() != null && answer != null && answer.getKind() != Answer.Kind.CANCELLED;
  }

  /** Whether it is that timer or a restart of it, and has fired. */
  boolean hasFiredFor(ByteString timer) {
    return hasFired() && (key.equals(timer) || timer.equals(origin()));
  }

  boolean needsIntent() {
    if (intent == null || !used) {
      return false;
    } else if (!recorded || wantedAgain) {
      return true;
    } else if (isTimer()) {
      return answer != null && answer.getKind() == Answer.Kind.CANCELLED;
    }
    return answer == null && timeoutMillis >= 0 && timeoutMillis != intent.getTimeoutMillis();
  }

  /** What it counts towards the limit on answers. */
  long bytes() {
    return answer == null || (facts == null && !Keys.isOfPeek(key)) ? 0 : Limits.bytesOf(answer);
  }
}
