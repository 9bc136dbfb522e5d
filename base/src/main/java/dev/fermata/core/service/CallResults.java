package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.FailedAttempt;
import dev.fermata.core.schema.Intent;

/**
 * What the result of one attempt at a call means, whether it was pushed or pulled.
 *
 * @param nonce that of the request which gave the call to its sender
 */
public record CallResults(Intent intent, long nonce, Loop loop) {
  private static final int OK = 200;
  private static final int ACCEPTED = 202;

  /**
   * How much is kept of an oversized answer or of a failed attempt's body, so that error pages
   * cannot fill the log.
   */
  private static final int MAX_EXCERPT_BYTES = 16 << 10;

  /** A body that is truncated for its size has at least this much. */
  private static final int LEAST_OVERSIZED_BYTES = 900 << 10;

  /** Converts a call's result into a report for the home, which alone decides whether to retry. */
  public Answer answerOf(CallTransport.Result result) {
    return switch (result) {
      case CallTransport.Responded response -> withSenderNonce(answerOf(response));
      case CallTransport.Broken broken -> {
        var attempt = attemptOf().setError(broken.why()).setUnsent(broken.unsent());
        yield Answer.newBuilder()
            .setCall(intent.getCall())
            .setKind(Answer.Kind.LOST)
            .setAttempt(attempt.setStale(broken.equals(CallTransport.Broken.STALE)))
            .build();
      }
    };
  }

  private Answer answerOf(CallTransport.Responded response) {
    var call = intent.getCall();
    int status = response.status();
    if (status == ACCEPTED && !intent.getHttp().getAcceptedIsAnswer()) {
      return Answer.newBuilder().setCall(call).setKind(Answer.Kind.ACCEPTED).build();
    }
    if (Retries.isSuccess(status) && intent.getDetached()) {
      return answer(call, status, ByteString.EMPTY);
    }
    boolean truncated = response.truncated() && Retries.isSuccess(status);

    var body = response.body();
    var answer = draft(call, status, body);
    if (!Retries.isSuccess(status) || intent.getHttp().getReadsHeaders()) {
      answer.addAllHeaders(response.headers());
    }
    answer.setCharset(DeclaredCharsets.of(response.headers()));
    boolean retried = Retries.retries(intent, status);
    boolean tokenRejected =
        response.tokenRejected() && !retried && intent.getKind() == Intent.Kind.KEYED;
    if (retried || tokenRejected || Retries.mayMeanInProgress(intent, status)) {
      long retryAfter = Retries.retryAfterMillis(response.headers(), loop.wallMillis());
      answer.setAttempt(
          attemptOf().setRetryAfterMillis(retryAfter).setTokenRejected(tokenRejected));
    }
    // A body that only lacks a proven end is kept whole, since it may be a whole document.
    answer.setUnended(truncated && body.size() < LEAST_OVERSIZED_BYTES);
    if (answer.hasAttempt() || (response.truncated() && !answer.getUnended())) {
      answer.setBody(body.substring(0, Math.min(body.size(), MAX_EXCERPT_BYTES)));
    }
    return answer.setTruncated(truncated).build();
  }

  /**
   * Ties a detached call's 202 or refusal to this attempt. Such a call can be resent after either,
   * and a late copy of the report must not count for the new attempt.
   */
  private Answer withSenderNonce(Answer answer) {
    boolean needed =
        intent.getDetached() && answer.getKind() != Answer.Kind.VALUE && !answer.hasAttempt();
    boolean refusesEnd = intent.getTellsEnd() && answer.getKind() == Answer.Kind.FAILED;
    var marked = refusesEnd ? answer.toBuilder().setRefusesEnd(true).build() : answer;
    return needed ? marked.toBuilder().setSenderNonce(nonce).build() : marked;
  }

  private FailedAttempt.Builder attemptOf() {
    return FailedAttempt.newBuilder()
        .setNonce(nonce)
        .setEarlyRetries(true)
        .setWallMillis(loop.wallMillis());
  }

  /** Builds an answer from a service's response, or from a reply that the service posted later. */
  public static Answer answer(ByteString call, int status, ByteString body) {
    return draft(call, status, body).build();
  }

  private static Answer.Builder draft(ByteString call, int status, ByteString body) {
    var kind = Retries.isSuccess(status) ? Answer.Kind.VALUE : Answer.Kind.FAILED;
    var answer = Answer.newBuilder().setCall(call).setKind(kind).setBody(body);
    return answer.setStatus(status == OK ? 0 : status);
  }
}
