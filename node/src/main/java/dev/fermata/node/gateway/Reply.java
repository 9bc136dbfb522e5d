package dev.fermata.node.gateway;

import com.google.protobuf.ByteString;
import dev.fermata.core.service.Retries;
import org.jspecify.annotations.Nullable;

/**
 * What a service or a worker posts about one call, alone or among many.
 *
 * @param charset empty for UTF-8
 * @param lease if given, the status counts as that response to a pushed call would
 * @param retryAfter the value of that header, or empty
 */
record Reply(
    String token,
    int status,
    ByteString body,
    String charset,
    @Nullable String lease,
    String retryAfter) {
  private static final int ACCEPTED = 202;

  /** Throws an {@link IllegalArgumentException} if the status or the lease is malformed. */
  static int statusOf(@Nullable String status, @Nullable String lease) {
    if (lease == null) {
      return Parameters.replyStatus(status);
    }
    var _ = ClaimRoutes.parseLease(lease);
    return "202".equals(status) ? ACCEPTED : Parameters.replyStatus(status);
  }

  /** A success is the answer whether or not its lease lasts, since the work has been done. */
  boolean endsOnlyTheAttempt() {
    return lease != null && (status == ACCEPTED || !Retries.isSuccess(status));
  }
}
