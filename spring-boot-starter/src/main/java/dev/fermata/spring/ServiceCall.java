package dev.fermata.spring;

/** What an operation may know of the call that it serves. Declare it as a parameter to get it. */
public final class ServiceCall {
  private final String idempotencyKey;
  private final String workflowId;
  private final String replyToken;
  private boolean deferred;

  /** Makes one by hand, for a test that calls an operation directly. */
  public ServiceCall(String idempotencyKey, String workflowId, String replyToken) {
    this.idempotencyKey = idempotencyKey;
    this.workflowId = workflowId;
    this.replyToken = replyToken;
  }

  /**
   * The same for every attempt at this call, and for no other call. Store it in the transaction
   * that does the work, under a unique constraint, since two attempts can run at once.
   */
  public String idempotencyKey() {
    return idempotencyKey;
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

  boolean isDeferred() {
    return deferred;
  }
}
