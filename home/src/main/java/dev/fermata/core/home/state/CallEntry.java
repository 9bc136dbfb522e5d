package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.home.tables.Unwrapped;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Call;
import dev.fermata.core.schema.CallFacts;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.PrepareFacts;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.workflow.Descriptions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call, timer or memo of a {@link CallTable}, and its stored form. */
final class CallEntry {
  /** A larger intent is not kept for the sake of its label. */
  private static final int MAX_LABEL_SOURCE_BYTES = 512;

  static final byte[] NO_LABEL = {};

  final int number;
  final ByteString call;
  Intent.Kind kind;
  boolean question;
  long deadline;

  /** Null for timers and memos, and for some calls that have their answer. */
  @Nullable Delivery delivery;

  @Nullable Answer answer;

  /**
   * If not 0, the answer's body has this size and is in the store. It stays in memory too until a
   * worker has seen it.
   */
  int storedBytes;

  /** Whether the store has a body for it under a key of its own, which may be out of date. */
  boolean hasStoredRequest;

  boolean hasStoredAnswer;

  /** If not 0, the number of the pack that has its answer's body. See {@link AnswerPacks}. */
  int pack;

  int packOffset;
  boolean awaitsPack;
  int answeredAs;
  boolean seen;

  /** Whether an operator has let the workflow go on without this call. */
  boolean waived;

  /** Whether the workflow is paused in a conflict, and owes this deed. */
  boolean owed;

  /** Null unless it is a prepare. */
  @Nullable PrepareFacts prepare;

  /** For a message: whether the present run has taken it. */
  boolean read;

  /** For a message: the key of its first reply, or empty. */
  ByteString reply = ByteString.EMPTY;

  /** When its latest {@code Retry-After} ends, in shard time, or 0. */
  long notBefore;

  /** The node that was sending this keyed call when it was last given up, or empty. */
  String lastSender = "";

  /** Of its answer, or 0 if that is not known. Whoever changes the answer's contents resets it. */
  int checksum;

  /** Its key and kind, and whether it is a question or is waived, count only as other fields. */
  private CallFacts facts = CallFacts.getDefaultInstance();

  private byte[] label = NO_LABEL;

  /**
   * What {@link #writeTo} gives, encoded. It is kept only while there is no delivery, so that a
   * write of a closed call reads nothing else. {@link CallPages#changed} drops it.
   */
  byte @Nullable [] row;

  /** What its label is yet to be made from. Most workflows end before anything needs one. */
  private @Nullable Intent labelSource;

  CallEntry(int number, ByteString call, Intent.Kind kind, long deadline) {
    this.number = number;
    this.call = call;
    this.kind = kind;
    this.deadline = deadline;
  }

  static long deadline(Intent intent, long time) {
    long timeout = Math.min(intent.getTimeoutMillis(), Long.MAX_VALUE - time);
    boolean timed = (timeout > 0 && !intent.getDetached()) || intent.getKind() == Intent.Kind.TIMER;
    return timed ? Math.max(1, time + timeout) : 0;
  }

  /** Whether it is unanswered and not detached, so that a branch may be waiting for it. */
  boolean isOpen() {
    return answer == null && !isDetached();
  }

  Delivery delivery() {
    return Objects.requireNonNull(delivery);
  }

  boolean isDetached() {
    return delivery != null && delivery.isDetached();
  }

  boolean isDeed() {
    return (kind == Intent.Kind.ONCE || kind == Intent.Kind.KEYED || kind == Intent.Kind.REPLY)
        && !question;
  }

  boolean hasServicesValue() {
    return (kind == Intent.Kind.ONCE || kind == Intent.Kind.KEYED)
        && answer().getKind() == Answer.Kind.VALUE;
  }

  boolean isUsedUp() {
    return delivery != null && delivery.isUsedUp();
  }

  boolean hasFailed() {
    return answer != null && answer.getKind() == Answer.Kind.FAILED;
  }

  boolean isCancelled() {
    return answer != null && answer.getKind() == Answer.Kind.CANCELLED;
  }

  /** Whether it is a call that has timed out, and whose answer says after how long. */
  boolean hasTimedOut() {
    return answer != null && answer.getTimeoutMillis() > 0;
  }

  Answer answer() {
    return Objects.requireNonNull(answer);
  }

  Answer memo(Intent intent) {
    return Answer.newBuilder().setCall(call).setBody(intent.getRequest()).build();
  }

  /** The size of its answer, wherever the body is. */
  int answerBytes() {
    var answer = answer();
    return Limits.bytesOf(answer) + (answer.getBody().isEmpty() ? storedBytes : 0);
  }

  int bodyBytes() {
    return storedBytes > 0 ? storedBytes : answer().getBody().size();
  }

  void setFacts(CallFacts latest) {
    facts = latest;
    question = latest.getQuestion();
    waived = latest.getWaived();
    if (!latest.getLabel().isEmpty()) {
      label = Unwrapped.of(latest.getLabel());
      labelSource = null;
    } else if (isDeed()
        && label.length == 0
        && labelSource == null
        && delivery != null
        && delivery.hasIntent()) {
      labelSource = delivery.intent();
      if (labelSource.getSerializedSize() > MAX_LABEL_SOURCE_BYTES) {
        var _ = label();
      }
    }
  }

  /** For a deed that has no delivery to keep its intent. */
  void labelAs(Intent deed) {
    label = Unwrapped.of(Descriptions.label(deed));
  }

  /** For a deed: the last deed whose response may have led to it, or empty. */
  ByteString restsOn() {
    return facts.hasRestsOn() ? facts.getRestsOn() : facts.getAfter();
  }

  CallFacts allFacts() {
    var all =
        facts.toBuilder()
            .setCall(call)
            .setKind(kind)
            .setLabel(UnsafeByteOperations.unsafeWrap(label()));
    if (prepare != null) {
      all.setPrepare(prepare);
    }
    return all.setQuestion(question).setWaived(waived).build();
  }

  /** Nobody may change the result. */
  byte[] label() {
    if (labelSource != null) {
      labelAs(labelSource);
      labelSource = null;
    }
    return label;
  }

  static CallEntry fromStored(int number, Call call, byte[] label) {
    var key = call.hasAnswer() ? call.getAnswer().getCall() : call.getIntent().getCall();
    var entry =
        new CallEntry(
            number, key.isEmpty() ? call.getCall() : key, call.getKind(), call.getDeadline());
    entry.waived = call.getWaived();
    entry.hasStoredRequest = call.getSeparateRequest();
    entry.hasStoredAnswer = call.getSeparateAnswerBytes() > 0 && call.getPack() == 0;
    entry.pack = call.getPack();
    entry.packOffset = call.getPackOffset();
    entry.awaitsPack = call.getAwaitsPack();
    entry.owed = call.getOwed();
    entry.read = call.getRead();
    entry.reply = call.getReply();
    entry.notBefore = call.getNotBefore();
    entry.lastSender = call.getLastSender();
    entry.label = label;
    var facts = CallFacts.newBuilder().setIdentity(call.getIdentity());
    facts.setPreceding(call.getPreceding()).setCutOff(call.getCutOff());
    facts.setPriorFiring(call.getPriorFiring()).setSlot(call.getSlot());

    if (call.hasBusinessKey()) {
      facts.setBusinessKey(call.getBusinessKey());
    }

    if (call.hasRestsOn()) {
      facts.setRestsOn(call.getRestsOn());
    }
    entry.facts = (call.hasAfter() ? facts.setAfter(call.getAfter()) : facts).build();
    entry.question = call.getQuestion();
    entry.prepare = call.hasPrepare() ? call.getPrepare() : null;
    if (call.hasAnswer()) {
      entry.answer =
          key.isEmpty()
              ? call.getAnswer().toBuilder().setCall(entry.call).build()
              : call.getAnswer();
      entry.storedBytes = call.getSeparateAnswerBytes();
      // Before there were pages, the calls were stored in the order of their answers.
      entry.answeredAs = call.getAnsweredAs() == 0 ? number + 1 : call.getAnsweredAs();
      entry.seen = call.getSeen();
    }
    return entry;
  }

  /** Writes all but its label and whether it is seen, which change while the rest stays. */
  void writeTo(Call.Builder stored) {
    stored.setKind(kind).setDeadline(deadline).setNotBefore(notBefore).setLastSender(lastSender);
    stored.setWaived(waived).setOwed(owed).setQuestion(question);
    stored
        .setIdentity(facts.getIdentity())
        .setPreceding(facts.getPreceding())
        .setPriorFiring(facts.getPriorFiring())
        .setSlot(facts.getSlot())
        .setCutOff(facts.getCutOff());
    if (prepare != null) {
      stored.setPrepare(prepare);
    }
    if (kind == Intent.Kind.MESSAGE) {
      stored.setRead(read).setReply(reply);
    }

    // A call that has succeeded is never sent again.
    if (facts.hasBusinessKey() && (answer == null || answer.getKind() != Answer.Kind.VALUE)) {
      stored.setBusinessKey(facts.getBusinessKey());
    }

    if (facts.hasRestsOn()) {
      stored.setRestsOn(facts.getRestsOn());
    }
    if (facts.hasAfter()) {
      stored.setAfter(facts.getAfter());
    }
    if (answer != null) {
      stored.setAnswer(storedBytes > 0 ? answer.toBuilder().clearBody().build() : answer);
      stored.setSeparateAnswerBytes(storedBytes).setAnsweredAs(answeredAs);
      stored.setPack(pack).setPackOffset(packOffset).setAwaitsPack(awaitsPack);
    }
    if (delivery != null) {
      delivery.write(stored);
    }
    if (answer == null && !stored.hasIntent()) {
      stored.setCall(call);
    }
  }
}
