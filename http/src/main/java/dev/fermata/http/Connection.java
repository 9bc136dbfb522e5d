package dev.fermata.http;

import static dev.fermata.http.Request.ASSURED_BYTES;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** One client's connection to a {@link Server}, and the memory that the client makes it hold. */
final class Connection {
  /** A request that is still arriving holds a few objects, besides its headers. */
  private static final int UNFINISHED_REQUEST_BYTES = 2 << 10;

  /** A decoded header is an entry of a map, two strings and their arrays. */
  private static final int HEADER_OVERHEAD_BYTES = 160;

  private final Server server;
  private final Channel channel;
  private long heldBytes;

  Connection(Server server, Channel channel) {
    this.server = server;
    this.channel = channel;
  }

  Request.Handler handler() {
    return server.handler;
  }

  ConnectionLoop loop() {
    return server.loop;
  }

  Server.Limits limits() {
    return server.limits;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Returns the heap that one decoded header takes. */
  static long bytesOf(CharSequence name, CharSequence value) {
    return (long) HEADER_OVERHEAD_BYTES + name.length() + value.length();
  }

  /**
   * Whether so many more bytes may be held. One connection may not go on once it holds half of the
   * memory allowed for all of its server's.
   */
  boolean hasRoomFor(long bytes) {
    return heldBytes <= server.limits.maxHeldBytes() / 2 && !overfillsServer(bytes);
  }

  /** Whether a refusal could still follow these bytes. A lone response may take all the room. */
  boolean leavesRoom(long bytes) {
    return heldBytes <= ASSURED_BYTES || heldBytes + bytes <= server.limits.maxHeldBytes() / 8 * 3;
  }

  /**
   * Whether the server holds too much, and with these bytes this connection is among the causes.
   */
  boolean overfillsServer(long moreBytes) {
    return heldBytes + moreBytes > ASSURED_BYTES && server.isOverfull();
  }

  boolean isTrusted() {
    return server.isTrusted(channel);
  }

  boolean trust(Object caller) {
    return server.trust(channel, caller);
  }

  /** Counts bytes of a response until their write has succeeded or failed. */
  void holdUntil(ChannelFuture written, long bytes) {
    hold(bytes);
    var _ = written.addListener(_ -> hold(-bytes));
    if (bytes > ASSURED_BYTES && isTrusted()) {
      server.largeResponses.add(this, written, bytes);
    }
  }

  /** See {@link Request#hasSpareRoomFor}. */
  boolean hasSpareRoom() {
    return server.largeResponses.haveRoom();
  }

  /**
   * Starts the deadline for the remainder of a request that has begun to arrive, and counts the
   * request and {@code headBytes} until then.
   */
  Deadlines.Deadline startDeadline(long headBytes, Runnable ifLate) {
    long bytes = UNFINISHED_REQUEST_BYTES + headBytes;
    hold(bytes);
    return server.deadlines.start(
        () -> {
          report(Server.Abuse.SLOW_REQUEST, "a request did not arrive in time");
          ifLate.run();
        },
        () -> hold(-bytes));
  }

  /** Counts more bytes, or with a negative number fewer. */
  void hold(long bytes) {
    heldBytes += bytes;
    server.held(this, bytes);
  }

  void report(Server.Abuse abuse, String why) {
    server.report(abuse, channel, why);
  }

  /** Closes the socket at once, since it holds too much. */
  void shed() {
    if (!channel.isOpen()) {
      return;
    }
    report(
        Server.Abuse.UNREAD_RESPONSES,
        "its unread responses and unfinished requests held " + heldBytes + " bytes");
    Netty.closeAtOnce(channel);
  }

  void close() {
    Netty.closeAtOnce(channel);
  }
}
