package dev.fermata.http;

import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** A request that a server has taken, in either version of HTTP, and the way to answer it. */
public interface Request {
  /** Whoever answers requests. It is called on the thread that their connection was dealt to. */
  interface Handler {
    /** The headers have come. It may respond at once, or at any time later. */
    Body begin(Request request);

    /** What came was no request. It must respond at once, with this status. */
    void refuse(Request request, int status);

    /** The server has ended a request or a connection. For metrics. */
    default void gaveUp(Server.Abuse why) {}
  }

  /** Takes a request's body. Exactly one of its last three methods is called, at the end. */
  interface Body {
    Body IGNORED = new Body() {};

    /** The chunk is good only during this call. */
    default void add(ByteBuf chunk) {}

    default void end() {}

    default void cut() {}

    /** The rest has not come in time. It may still respond, at once. */
    default void timedOut() {
      cut();
    }
  }

  String method();

  /** The path and the query, as they were sent. */
  String target();

  /** Headers are kept only until the body has ended, since a response may be a minute away. */
  @Nullable String header(AsciiString lowerCaseName);

  /** The host that the client thinks it is talking to, and perhaps a port. Kept as headers are. */
  @Nullable String authority();

  /** The address of the other end of the connection, if that is known. */
  default @Nullable String remoteHost() {
    return null;
  }

  /** At most once. It does nothing if the client has gone. */
  void respond(Response response);

  /** Ends the exchange, answered or not. In HTTP/1.1 that takes the connection with it. */
  void hangUp();
}
