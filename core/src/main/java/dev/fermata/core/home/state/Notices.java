package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Digests;

/** The detached calls that tell a service that nobody waits any more for a call it has accepted. */
final class Notices {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  private Notices() {}

  static Intent about(Intent cancelled) {
    var key = keyFor(cancelled.getCall());
    return Intent.newBuilder()
        .setCall(key)
        .setIdempotencyKey(IdempotencyKeys.of(key))
        .setKind(Intent.Kind.KEYED)
        .setService(cancelled.getService())
        .setOperation(cancelled.getOnCancel())
        .setRequest(EMPTY_OBJECT)
        .setDetached(true)
        .setCancelledCall(cancelled.getCall())
        .build();
  }

  static ByteString keyFor(ByteString call) {
    return ByteString.copyFrom(Digests.sha256(call).substring(16).toByteArray());
  }
}
