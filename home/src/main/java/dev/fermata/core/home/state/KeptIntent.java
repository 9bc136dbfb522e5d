package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.workflow.format.CallTerms;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a home keeps of a call's request and terms, whatever stage its {@link Delivery} is at. */
abstract sealed class KeptIntent permits Delivery {
  /**
   * The call's intent. Its request is cleared once it will never be sent again, and the other
   * fields once they are not needed.
   */
  Intent intent;

  /** Reads the request, if that is large and has been left to the store. */
  @Nullable Supplier<ByteString> storedRequest;

  KeptIntent(Intent intent) {
    this.intent = intent;
  }

  Intent intent() {
    return storedRequest == null
        ? intent
        : intent.toBuilder().setRequest(storedRequest.get()).build();
  }

  /** Null if the request has been left to the store. */
  @Nullable ByteString requestInMemory() {
    return storedRequest == null ? intent.getRequest() : null;
  }

  /** Drops the request from memory. From now on it is read from the store for each send. */
  void releaseRequest(Supplier<ByteString> stored) {
    storedRequest = stored;
    intent = intent.toBuilder().clearRequest().build();
  }

  Intent terms() {
    return CallTerms.of(intent);
  }

  String businessKey() {
    return intent.getBusinessKey() ? intent.getIdempotencyKey() : "";
  }

  String answerType() {
    return intent.getAnswerType();
  }

  void setAnswerType(String type) {
    intent = intent.toBuilder().setAnswerType(type).build();
  }

  /** Drops the old program's answer type even if the new one is not known to wait for the call. */
  void adopt(@Nullable Intent awaited) {
    var changed = intent.toBuilder().clearAnswerType();
    intent =
        (awaited == null ? changed : changed.clearKeyLifetimeMillis().mergeFrom(awaited)).build();
  }

  void setTerms(Intent terms) {
    var changed = intent.toBuilder().clearKind().clearTimeoutMillis().clearRetry().clearOnCancel();
    if (changed.hasHttp()) {
      changed.getHttpBuilder().clearAcceptedIsAnswer().clearReadsHeaders();
    }
    intent = changed.mergeFrom(terms).build();
  }

  long timeoutMillis() {
    return intent.getTimeoutMillis();
  }

  void setTimeout(long millis) {
    intent = intent.toBuilder().setTimeoutMillis(millis).setKeepsTimeout(true).build();
  }

  boolean hasIntent() {
    return !intent.getCall().isEmpty();
  }

  /** Returns the notice of this call's cancellation, once, if its operation asks for one. */
  @Nullable Intent takeNotice() {
    if (intent.getOnCancel().isEmpty()) {
      return null;
    }
    var notice = Notices.about(intent);
    intent = intent.toBuilder().clearOnCancel().build();
    return notice;
  }

  /** Whether it is a prepare that has no ending yet, and so keeps its intent. */
  boolean isPrepare() {
    return intent.hasPrepares();
  }

  boolean isVote() {
    return intent.getPrepares().getAtCommit();
  }

  /** Whether it is a confirm or a release for an outside service. */
  boolean isEnding() {
    return intent.getEnds() != Intent.Ends.NOTHING && !intent.getEndsInternal();
  }
}
