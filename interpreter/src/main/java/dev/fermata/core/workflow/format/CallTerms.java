package dev.fermata.core.workflow.format;

import dev.fermata.core.schema.Intent;

/** The part of a call that migrations and replays compare, besides its request. */
public final class CallTerms {
  private CallTerms() {}

  /** Returns the call's key, and what it asks of the cluster that the key does not cover. */
  public static Intent of(Intent call) {
    var terms = Intent.newBuilder().setCall(call.getCall()).setKind(call.getKind());
    terms.setTimeoutMillis(call.getTimeoutMillis()).setOnCancel(call.getOnCancel());
    var http = call.getHttp();
    if (http.getAcceptedIsAnswer() || http.getReadsHeaders()) {
      terms
          .getHttpBuilder()
          .setAcceptedIsAnswer(http.getAcceptedIsAnswer())
          .setReadsHeaders(http.getReadsHeaders());
    }
    return (call.hasRetry() ? terms.setRetry(call.getRetry()) : terms).build();
  }
}
