package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Digests;
import java.util.Arrays;
import java.util.Base64;

/**
 * The {@code Idempotency-Key} of a call. It is a hash of the call's key, because services log it
 * and operators see it, and it must not give the reply token away.
 */
public final class IdempotencyKeys {
  private static final int KEY_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  private IdempotencyKeys() {}

  public static String of(ByteString call) {
    return TEXT.encodeToString(
        Arrays.copyOf(Digests.sha256().digest(call.toByteArray()), KEY_BYTES));
  }

  /** The call that the service knows this request by. A cancellation uses the cancelled call's. */
  public static ByteString subjectOf(Intent intent) {
    return intent.getCancelledCall().isEmpty() ? intent.getCall() : intent.getCancelledCall();
  }
}
