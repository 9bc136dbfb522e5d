package dev.fermata.core.port;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/** The services that programs call. */
public interface Outside {
  /**
   * One HTTP POST.
   *
   * @param trace a W3C traceparent, or empty
   * @param patienceMillis when to give up on the connection; 0 for never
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
      long patienceMillis) {}

  /** What came of a post. */
  sealed interface Result {}

  /** The service's whole response. */
  record Responded(int status, ByteString body) implements Result {}

  /** No response. The request may or may not have arrived. */
  record Broken(String why) implements Result {}

  /** Sends the request at most once, and calls back exactly once. */
  void send(Post post, Consumer<Result> then);

  /**
   * Sends a request that may have arrived before, and so may be answered at any moment. If it has
   * to wait long for a connection, it breaks unsent: the decision to repeat it is then out of date.
   */
  default void repeat(Post post, Consumer<Result> then) {
    send(post, then);
  }
}
