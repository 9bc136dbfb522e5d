package dev.fermata.core.rpc;

import dev.fermata.core.port.Network;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on its way. It is sent again until it is answered or cancelled. */
public final class PendingRequest {
  final long id;
  final Request request;
  final long holdMillis;
  final Consumer<Response> answered;
  private final Router router;

  /** Changes if a split moves the key that it is about. */
  int group;

  /** Where it was last sent, unless it was turned away there. */
  @Nullable String node;

  @Nullable Runnable cutOff;
  long askedAt;
  long strandedAtTick;
  long resendAt;
  int redirects;
  int timeouts;
  boolean uncertain;

  PendingRequest(
      Router router,
      long id,
      int group,
      Request request,
      long holdMillis,
      Consumer<Response> answered) {
    this.router = router;
    this.id = id;
    this.group = group;
    this.request = request;
    this.holdMillis = holdMillis;
    this.answered = answered;
  }

  /**
   * Says what to do if the request finds no leader for longer than an election takes, while some of
   * the group's replicas are silent. Another node may then have better luck.
   */
  public void ifCutOff(Runnable giveUp) {
    cutOff = giveUp;
  }

  /** The request as it is to be sent now: with only what is left of its timeout. */
  Request requestAt(long now) {
    long timeout = request.getTimeoutMillis();
    return timeout == 0 || now == askedAt
        ? request
        : request.toBuilder().setTimeoutMillis(Math.max(1, timeout - (now - askedAt))).build();
  }

  boolean isBulk() {
    return request.getSerializedSize() > Network.MAX_PROMPT_BYTES;
  }

  /** Stops asking. The request may take effect all the same. */
  public void cancel() {
    router.cancel(this);
  }

  /** An earlier sending went unanswered, so a refusal does not show that nothing happened. */
  public boolean isUncertain() {
    return uncertain;
  }
}
