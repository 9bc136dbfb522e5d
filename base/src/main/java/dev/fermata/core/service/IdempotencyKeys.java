package dev.fermata.core.service;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.IntentOrBuilder;
import dev.fermata.core.tuple.Digests;
import java.util.Arrays;
import java.util.Base64;

/**
 * Derives the {@code Fermata-Call} and the {@code Idempotency-Key} of a request. They are hashes,
 * because services log them and operators see them, and they must not reveal the reply token.
 */
public final class IdempotencyKeys {
  private static final int KEY_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  private IdempotencyKeys() {}

  /** The text that stands for these bytes. For a call's key, that is its {@code Fermata-Call}. */
  public static String of(ByteString source) {
    return TEXT.encodeToString(
        Arrays.copyOf(Digests.sha256().digest(source.toByteArray()), KEY_BYTES));
  }

  /** The {@code Idempotency-Key} with which this intent is sent. */
  public static String of(IntentOrBuilder intent) {
    return intent.getIdempotencyKey().isEmpty()
        ? of(subjectOf(intent))
        : intent.getIdempotencyKey();
  }

  /** The key of the call that this request is about. For a notice, that is the cancelled call. */
  public static ByteString subjectOf(IntentOrBuilder intent) {
    return intent.getCancelledCall().isEmpty() ? intent.getCall() : intent.getCancelledCall();
  }
}
