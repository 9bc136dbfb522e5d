package dev.fermata.http;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** A request that a server has received, in either version of HTTP, and the means to answer it. */
public interface Request {
  /** A connection may hold this much even on an overfull server, so small requests are served. */
  int ASSURED_BYTES = 16 << 10;

  /** Answers requests. It is called on the thread of the request's connection. */
  interface Handler {
    /**
     * Called when the headers have arrived. The handler may respond at once, or at any later time.
     */
    Body begin(Request request);

    /** Called for a malformed request. The handler must respond at once, with this status. */
    void refuse(Request request, int status);

    /** The server has ended a request or a connection. For metrics. */
    default void gaveUp(Server.Abuse why) {}
  }

  /** Receives a request's body. At the end, exactly one of its last three methods is called. */
  interface Body {
    Body IGNORED = new Body() {};

    /** Receives a chunk, which is valid only during this call. */
    default void add(ByteBuf chunk) {}

    default void end() {}

    default void cut() {}

    /**
     * Called if the body has not arrived in time. The handler may still respond during this call.
     */
    default void timedOut() {
      cut();
    }
  }

  String method();

  /** The path and the query, as they were sent. */
  String target();

  /** Headers are kept only until the body has ended, since a response may be a minute away. */
  @Nullable String header(AsciiString lowerCaseName);

  /**
   * Returns the host, and perhaps the port, that the client named. Valid as long as the headers.
   */
  @Nullable String authority();

  /** The address of the other end of the connection, if that is known. */
  default @Nullable String remoteHost() {
    return null;
  }

  /**
   * Records who the caller is, so its connection is no stranger's. Returns false if the server is
   * full, and that caller has its part of the connections already.
   */
  default boolean trust(Object caller) {
    return true;
  }

  /**
   * Whether a response of about this size would be sent now. If not, {@link #respond} would call
   * {@link #refuseForLackOfRoom}, so its body need not be built.
   */
  default boolean hasRoomFor(long bytes) {
    return true;
  }

  /**
   * Whether a large response would also crowd out none that waits for a late reader. If not, a
   * request that has changed nothing should get less, or be refused.
   */
  default boolean hasSpareRoomFor(long bytes) {
    return true;
  }

  /** Ends the exchange without a response, so the client does not learn the outcome. */
  default void refuseForLackOfRoom() {
    hangUp();
  }

  /** Whether its connection can serve no other request until this one is answered. */
  default boolean holdsItsConnection() {
    return false;
  }

  /** Whether the client is known to have gone. */
  default boolean isAbandoned() {
    return false;
  }

  /** Sends the response. Call it at most once. It does nothing if the client has gone. */
  void respond(Response response);

  /** Ends the exchange, answered or not. In HTTP/1.1 this also closes the connection. */
  void hangUp();
}
