package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.HttpHeader;
import dev.fermata.core.service.Retries;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a service or a worker posts about one call, alone or among many.
 *
 * @param charset empty for UTF-8
 * @param lease if given, the status counts as that response to a pushed call would
 * @param headers those that such a response would have
 */
record Reply(
    String token,
    int status,
    ByteString body,
    String charset,
    @Nullable String lease,
    List<HttpHeader> headers) {
  private static final int ACCEPTED = 202;

  /** Throws an {@link IllegalArgumentException} if the status or the lease is malformed. */
  static int statusOf(@Nullable String status, @Nullable String lease) {
    if (lease == null) {
      return Parameters.replyStatus(status);
    }
    var _ = ClaimRoutes.parseLease(lease);
    return "202".equals(status) ? ACCEPTED : Parameters.replyStatus(status);
  }

  /**
   * @param retryAfter seconds, or 0
   * @param busy a participant only waits for others
   */
  static List<HttpHeader> headersOf(int retryAfter, boolean busy) {
    var headers = new ArrayList<HttpHeader>(0);
    if (retryAfter > 0) {
      headers.add(header("retry-after", Integer.toString(retryAfter)));
    }
    if (busy) {
      headers.add(header("fermata-busy", "true"));
    }
    return headers;
  }

  private static HttpHeader header(String name, String value) {
    return HttpHeader.newBuilder().setName(name).setValue(value).build();
  }

  Reply withBody(ByteString other) {
    return new Reply(token, status, other, charset, lease, headers);
  }

  long leaseOrZero() {
    return lease == null ? 0 : ClaimRoutes.parseLease(lease);
  }

  /** A success is the answer whether or not its lease lasts, since the work has been done. */
  boolean endsOnlyTheAttempt() {
    return lease != null && (status == ACCEPTED || !Retries.isSuccess(status));
  }
}
