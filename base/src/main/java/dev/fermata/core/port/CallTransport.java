package dev.fermata.core.port;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.schema.HttpOptions;
import dev.fermata.core.schema.Repeat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Sends programs' outside calls to services. */
public interface CallTransport {
  /**
   * A perishable request that has not begun to leave after this long ends as {@link Broken#STALE}.
   */
  long FRESH_MILLIS = 1_000;

  /**
   * One HTTP request.
   *
   * @param trace a W3C traceparent, or empty
   * @param timeoutMillis when to give up on the connection; 0 for never
   * @param perishable whether it ends as {@link Broken#STALE} if it waits long for a connection,
   *     since another process may have taken the call over by then
   * @param once whether the call is lost if this request is, since it is never sent again
   * @param call its {@code Fermata-Call}; empty for a request that no workflow makes
   * @param takenBack says whether nobody waits for it any longer. The transport then drops it, with
   *     its connection or stream, and ends it as broken
   */
  record Post(
      String service,
      String baseUrl,
      String operation,
      String workflow,
      String idempotencyKey,
      String replyToken,
      String trace,
      ByteString body,
      long timeoutMillis,
      HttpOptions http,
      boolean perishable,
      boolean once,
      String call,
      BooleanSupplier takenBack) {

    /** A request whose key also names its call. */
    public Post(
        String service,
        String baseUrl,
        String operation,
        String workflow,
        String idempotencyKey,
        String replyToken,
        String trace,
        ByteString body,
        long timeoutMillis,
        HttpOptions http,
        boolean perishable,
        boolean once) {
      this(
          service,
          baseUrl,
          operation,
          workflow,
          idempotencyKey,
          replyToken,
          trace,
          body,
          timeoutMillis,
          http,
          perishable,
          once,
          idempotencyKey,
          () -> false);
    }

    /** A request that waits for a connection until its timeout. */
    public Post(
        String service,
        String baseUrl,
        String operation,
        String workflow,
        String idempotencyKey,
        String replyToken,
        String trace,
        ByteString body,
        long timeoutMillis,
        HttpOptions http) {
      this(
          service,
          baseUrl,
          operation,
          workflow,
          idempotencyKey,
          replyToken,
          trace,
          body,
          timeoutMillis,
          http,
          false,
          false);
    }

    /** A POST of JSON to the operation's name. */
    public Post(
        String service,
        String baseUrl,
        String operation,
        String workflow,
        String idempotencyKey,
        String replyToken,
        String trace,
        ByteString body,
        long timeoutMillis) {
      this(
          service,
          baseUrl,
          operation,
          workflow,
          idempotencyKey,
          replyToken,
          trace,
          body,
          timeoutMillis,
          HttpOptions.getDefaultInstance());
    }

    public Post withTrace(String newTrace) {
      return new Post(
          service,
          baseUrl,
          operation,
          workflow,
          idempotencyKey,
          replyToken,
          newTrace,
          body,
          timeoutMillis,
          http,
          perishable,
          once,
          call,
          takenBack);
    }

    public String method() {
      return http.getMethod().isEmpty() ? "POST" : http.getMethod();
    }

    /** The path below the base URL, and the query. */
    public String target() {
      return http.getTarget().isEmpty() ? operation : http.getTarget();
    }
  }

  /** The result of one request. */
  sealed interface Result {}

  /**
   * The service's response.
   *
   * @param headers those of a success may be left out unless the request's options ask for them,
   *     but not a {@code Content-Type} that names another charset than UTF-8
   * @param truncated this may be only the body's beginning: it was too large, or has no proven end.
   *     A compressed body counts as such too
   * @param tokenRejected it is a 401 to an access token, and the next request will have a new one
   */
  record Responded(
      int status,
      ByteString body,
      List<HttpHeader> headers,
      boolean truncated,
      boolean tokenRejected)
      implements Result {
    public Responded(int status, ByteString body, List<HttpHeader> headers) {
      this(status, body, headers, false, false);
    }

    public Responded(int status, ByteString body) {
      this(status, body, List.of());
    }
  }

  /**
   * No response arrived.
   *
   * @param unsent the service has surely not acted. For a once call, no byte of it was sent.
   *     Otherwise it may or may not have arrived
   */
  record Broken(String why, boolean unsent) implements Result {
    /** See {@link CallTransport#repeat}. */
    public static final Broken STALE = new Broken("it waited too long to be sent", true);

    /** The service answered no ping on the request's connection. */
    public static final Broken SILENT = new Broken("the connection has fallen silent");

    public Broken(String why) {
      this(why, false);
    }
  }

  /** Sends the request at most once, and calls back exactly once. */
  void send(Post post, Consumer<Result> then);

  /**
   * Sends a request that may have arrived before, and so may be answered at any moment. If it has
   * to wait long for a connection, it ends as {@link Broken#STALE}, since the decision to repeat it
   * is then out of date.
   *
   * @param why is told to the service, unless it counts no attempts
   */
  default void repeat(Post post, Repeat why, Consumer<Result> then) {
    send(post, then);
  }
}
