package dev.fermata.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A call that a {@link Worker} has claimed. The worker sends its heartbeats. */
public final class PulledCall {
  private final JsonNode claimed;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
  private volatile boolean deferred;

  PulledCall(JsonNode claimed) {
    this.claimed = claimed;
  }

  /** Names the call. Its notice, confirm or release has the same id, and a key of its own. */
  public String id() {
    return text("call");
  }

  /**
   * The same for every attempt at this call, and for no other action. Store it with the work, since
   * a stalled worker's attempt can run beside this one.
   */
  public String idempotencyKey() {
    return text("key");
  }

  /** The name of its operation. */
  public String operation() {
    return text("operation");
  }

  /** The id of the workflow that calls. */
  public String workflowId() {
    return text("workflow");
  }

  /** The namespace of that workflow. */
  public String namespace() {
    return text("namespace");
  }

  /** Which attempt this is, from 1. */
  public int attempt() {
    return claimed.path("attempt").asInt();
  }

  /** The W3C trace context with which its workflow was started. */
  public Optional<String> traceparent() {
    return Optional.ofNullable(claimed.path("traceparent").textValue());
  }

  /** A secret, with which anyone can answer this call. */
  public String replyToken() {
    return text("token");
  }

  /** Whether a heartbeat has shown that the call has ended, or that its lease has. */
  public boolean isCancelled() {
    return cancellation.isDone();
  }

  /** Completes when {@link #isCancelled} turns true, so that a long job can be stopped. */
  public CompletionStage<Void> cancellation() {
    return cancellation.minimalCompletionStage();
  }

  /**
   * Accepts the call without answering it: what the handler returns is ignored, and the workflow
   * waits on. Store the token, and give it to {@link Client#reply} later.
   */
  public String answerLater() {
    deferred = true;
    return replyToken();
  }

  boolean isDeferred() {
    return deferred;
  }

  void cancel() {
    cancellation.complete(null);
  }

  String lease() {
    return text("lease");
  }

  JsonNode claimed() {
    return claimed;
  }

  private String text(String field) {
    return claimed.path(field).asText();
  }
}
