package dev.fermata.core.rpc;

import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Network;
import dev.fermata.core.schema.HomeResponse;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request in flight. It is sent again until it is answered or cancelled. */
public final class PendingRequest {
  final long id;
  final Request request;
  final long holdMillis;
  private final Consumer<Response> answered;
  private final OpenRequests requests;

  /** The target group, which changes if a split moves the request's key. */
  int group;

  /** The node to which it was last sent, or null while it waits for a leader. */
  @Nullable String node;

  @Nullable InFlightCounts out;
  @Nullable Runnable cutOff;
  long askedAt;
  long strandedAtTick;
  long resendAt;
  int redirects;
  int timeouts;
  boolean uncertain;

  /** The copies that were sent and that no response has answered, as in {@code Packet.copies}. */
  int unanswered;

  boolean cancelled;

  PendingRequest(
      OpenRequests requests,
      long id,
      int group,
      Request request,
      long holdMillis,
      Consumer<Response> answered) {
    this.requests = requests;
    this.id = id;
    this.group = group;
    this.request = request;
    this.holdMillis = holdMillis;
    this.answered = answered;
  }

  /**
   * Sets what to run if the request finds no leader for longer than an election takes, while half
   * of the group's replicas are silent. This node may be cut off, and another may succeed.
   */
  public void ifCutOff(Runnable giveUp) {
    cutOff = giveUp;
  }

  /** The request to send now, with its timeout reduced by the time that has passed. */
  Request requestAt(long now) {
    long timeout = request.getTimeoutMillis();
    return timeout == 0 || now == askedAt
        ? request
        : request.toBuilder().setTimeoutMillis(Math.max(1, timeout - (now - askedAt))).build();
  }

  void answer(Response response) {
    try {
      answered.accept(response);
    } catch (DamagedStoreException damage) {
      damage.stopMachine();
    }
  }

  boolean isBulk() {
    return request.getSerializedSize() > Network.MAX_PROMPT_BYTES;
  }

  /** Stops retrying. The request may still take effect. */
  public void cancel() {
    cancelled = true;
    requests.cancel(this);
  }

  /**
   * Whether an earlier attempt went unanswered, so that a refusal does not prove that nothing
   * happened.
   */
  public boolean isUncertain() {
    return uncertain || unanswered != 0;
  }

  /** Notes that a copy leaves, and returns its bit. Only a request with a timeout is refused. */
  int newCopy() {
    if (request.getTimeoutMillis() == 0) {
      return 0;
    }
    uncertain |= timeouts >= Integer.SIZE;
    unanswered |= 1 << timeouts;
    return 1 << timeouts;
  }

  /**
   * Notes which copies a response answers, and returns whether it ends the request. A refusal for
   * overload does not if it has crossed a later copy, whose own response will tell what happened.
   */
  boolean isEndedBy(Packet packet) {
    // A node of the release before names no copies, which is enough if there was only one.
    int copies = packet.getCopies() == 0 && timeouts == 0 ? 1 : packet.getCopies();
    unanswered &= ~copies;
    return packet.getResponse().getHome().getRefusal() != HomeResponse.Refusal.OVERLOADED
        || uncertain
        || unanswered == 0
        || copies == 0
        || Integer.numberOfTrailingZeros(unanswered) < Integer.numberOfTrailingZeros(copies);
  }
}
