package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Digests;
import java.util.Arrays;
import java.util.Base64;

/**
 * Derives the {@code Idempotency-Key} of a call. It is a hash of the call's key, because services
 * log it and operators see it, and it must not reveal the reply token.
 */
public final class IdempotencyKeys {
  private static final int KEY_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  private IdempotencyKeys() {}

  public static String of(ByteString call) {
    return TEXT.encodeToString(
        Arrays.copyOf(Digests.sha256().digest(call.toByteArray()), KEY_BYTES));
  }

  /**
   * Returns the call key under which the service sees this request. A cancellation notice uses that
   * of the cancelled call.
   */
  public static ByteString subjectOf(Intent intent) {
    return intent.getCancelledCall().isEmpty() ? intent.getCall() : intent.getCancelledCall();
  }
}
