package dev.fermata.node.gateway;

import dev.fermata.core.admission.Holdings;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.admission.MemoryBudget.Use;
import dev.fermata.node.transport.Descriptors;

/**
 * What one lane's HTTP clients may take of the node's {@link MemoryBudget}. Each limit has a floor,
 * without which honest clients could not be served. With 400 MiB of heap for each lane, all floors
 * lie within their shares.
 */
public final class RequestMemory {
  /** What one connection with TLS can hold in buffers and tables, apart from its requests. */
  static final int CONNECTION_BYTES = 128 << 10;

  private final MemoryBudget budget;
  private final int lanes;

  /** For the whole node, since one client's requests may all be on one lane. */
  private final Holdings<Principal> senders = new Holdings<>();

  public RequestMemory(MemoryBudget budget, int lanes) {
    this.budget = budget;
    this.lanes = lanes;
  }

  BodyAggregator bodies() {
    return new BodyAggregator(
        bodyBytes(Use.UNFINISHED_BODIES), budget.open(Use.OPEN_REQUESTS), senders);
  }

  BodyAggregator bodiesOfStrangers() {
    return new BodyAggregator(
        bodyBytes(Use.UNFINISHED_BODIES_OF_STRANGERS),
        budget.open(Use.OPEN_REQUESTS_OF_STRANGERS),
        new Holdings<>());
  }

  /** An administrator's JAR or piece of a backup may be larger than all of a lane's part. */
  BodyAggregator largeBodies(int maxBodyBytes) {
    return new BodyAggregator(
        Math.max(maxBodyBytes, bodyBytes(Use.UNFINISHED_BODIES)),
        budget.open(Use.OPEN_REQUESTS),
        senders);
  }

  long bodyBytes(Use use) {
    return Math.max(partOf(use), 2 * Route.MAX_JSON_BYTES);
  }

  /** The limit for unread responses and the heads of unfinished requests. */
  long heldBytes() {
    return Math.max(partOf(Use.UNREAD_RESPONSES), 16 << 20);
  }

  /** The limit for connections on which no token has been shown. */
  int connectionsOfStrangers() {
    return Math.clamp(partOf(Use.CONNECTIONS_OF_STRANGERS) / CONNECTION_BYTES, 64, 4_096);
  }

  /**
   * What a start is charged for holding a connection while it waits. It is the same part of the
   * door's memory as that connection is of the node's, so one bound serves for both.
   */
  int bytesOfAWaitingConnection() {
    return (int) (partOf(Use.WAITING_STARTS) / Descriptors.forOneLane(lanes));
  }

  private long partOf(Use use) {
    return budget.share(use) / lanes;
  }
}
