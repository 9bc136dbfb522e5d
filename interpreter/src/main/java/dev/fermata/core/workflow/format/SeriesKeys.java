package dev.fermata.core.workflow.format;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Progress;
import dev.fermata.core.schema.Start;
import dev.fermata.core.service.IdempotencyKeys;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Gives a deed the same {@code Idempotency-Key} in all of a consumer's attempts at one tuple.
 *
 * <p>The attempts share a series, which anyone can read in the trigger's state, so reply tokens
 * must not follow from that alone. A call's key is therefore derived from the series, and then
 * encrypted with the attempt's own secret. Its {@code Idempotency-Key} is a hash of the decrypted
 * key. Since that is one to one, two calls of an attempt never share one, however a rewind has
 * moved them.
 */
public final class SeriesKeys {
  private SeriesKeys() {}

  /** What keys are derived from: the workflow's secret, for all but a consumer's. */
  public static ByteString seed(Start start) {
    return start.getRun().getSeries().isEmpty()
        ? start.getSecret()
        : start.getRun().getSeriesBytes();
  }

  /** Turns a key that was derived from the {@link #seed} into this workflow's own. */
  public static ByteString own(Start start, ByteString key) {
    return start.getRun().getSeries().isEmpty() ? key : crypt(Cipher.ENCRYPT_MODE, start, key);
  }

  public static void addTo(Progress.Builder progress, Start start) {
    for (int i = 0; start.hasRun() && i < progress.getIntentsCount(); i++) {
      progress.setIntents(i, addTo(progress.getIntents(i), start));
    }
  }

  /** A question keeps a key of its own, so that each attempt gets a fresh answer. */
  public static Intent addTo(Intent intent, Start start) {
    boolean call = intent.getKind() == Intent.Kind.ONCE || intent.getKind() == Intent.Kind.KEYED;
    if (!call
        || intent.getQuestion()
        || !intent.getIdempotencyKey().isEmpty()
        || start.getRun().getSeries().isEmpty()) {
      return intent;
    }
    boolean isFirstAttempt = start.getRun().getSeries().equals(start.getWorkflow());
    return intent.toBuilder()
        .setIdempotencyKey(idempotencyKeyOf(start, intent.getCall()))
        .setSharedKey(!isFirstAttempt)
        .build();
  }

  /** That of a consumer's deed, unless it has a business key. */
  public static String idempotencyKeyOf(Start start, ByteString call) {
    return IdempotencyKeys.of(crypt(Cipher.DECRYPT_MODE, start, call));
  }

  @SuppressWarnings("InsecureCryptoUsage") // A key is one block, and equal ones must stay equal.
  private static ByteString crypt(int mode, Start start, ByteString block) {
    try {
      var cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(start.getSecret().toByteArray(), "AES"));
      return ByteString.copyFrom(cipher.doFinal(block.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a secret and a key have 16 bytes each", e);
    }
  }
}
