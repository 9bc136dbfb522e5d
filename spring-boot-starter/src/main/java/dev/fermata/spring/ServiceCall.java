package dev.fermata.spring;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What an operation may know of the call that it serves. Declare it as a parameter to get it. */
public final class ServiceCall {
  private final String id;
  private final String idempotencyKey;
  private final String namespace;
  private final String workflowId;
  private final String replyToken;
  private final BooleanSupplier cancelled;
  private boolean deferred;

  /** Makes one by hand, for a test that calls an operation directly. */
  public ServiceCall(String idempotencyKey, String workflowId, String replyToken) {
    this(idempotencyKey, idempotencyKey, workflowId, replyToken);
  }

  /** The same for a call whose key is not its id, such as the notice of a cancellation. */
  public ServiceCall(String id, String idempotencyKey, String workflowId, String replyToken) {
    this(id, idempotencyKey, null, workflowId, replyToken, () -> false);
  }

  ServiceCall(
      String id,
      String idempotencyKey,
      @Nullable String namespace,
      String workflowId,
      String replyToken,
      BooleanSupplier cancelled) {
    this.cancelled = cancelled;
    this.namespace = namespace == null ? "default" : namespace;
    this.id = id;
    this.idempotencyKey = idempotencyKey;
    this.workflowId = workflowId;
    this.replyToken = replyToken;
  }

  /** Names the call. The notice of its cancellation has the same id, and a key of its own. */
  public String id() {
    return id;
  }

  /**
   * The same for every attempt at this call, and for no other action. Store it in the transaction
   * that does the work, under a unique constraint, since two attempts can run at once.
   */
  public String idempotencyKey() {
    return idempotencyKey;
  }

  /** The namespace of the workflow that calls. Its id is unique only there. */
  public String namespace() {
    return namespace;
  }

  /** The id of the workflow that calls. */
  public String workflowId() {
    return workflowId;
  }

  /**
   * Accepts the call without answering it: what the method returns is ignored, and the workflow
   * waits on. Store the token, and give it to {@link dev.fermata.client.Client#reply} later.
   *
   * @return the reply token. It is a secret, with which anyone can answer this call
   */
  public String answerLater() {
    deferred = true;
    return replyToken;
  }

  /** Whether the call or its lease has ended, so a long job can stop. Only a pulled call knows. */
  public boolean isCancelled() {
    return cancelled.getAsBoolean();
  }

  boolean isDeferred() {
    return deferred;
  }
}
