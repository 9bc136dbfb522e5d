package dev.fermata.core.worker.calls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Namespace;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;

/**
 * The token with which a service posts its reply to one call. It cannot be guessed, because the
 * call's key derives from the workflow's secret.
 */
public record ReplyToken(String workflow, ByteString call) {
  private static final int KEY_BYTES = 16;
  private static final Base64.Encoder TEXT = Base64.getUrlEncoder().withoutPadding();

  public static Optional<ReplyToken> parse(String text) {
    try {
      var bytes = ByteString.copyFrom(Base64.getUrlDecoder().decode(text));
      if (bytes.size() <= KEY_BYTES) {
        return Optional.empty();
      }
      var call = ByteString.copyFrom(bytes.substring(0, KEY_BYTES).toByteArray());
      var token = new ReplyToken(bytes.substring(KEY_BYTES).toStringUtf8(), call);
      return Optional.of(token)
          .filter(it -> Namespace.of(it.workflow).name().length() <= Namespace.MAX_NAME_CHARS)
          .filter(parsed -> parsed.text().equals(text));
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }

  public String text() {
    var name = workflow.getBytes(UTF_8);
    var bytes = ByteBuffer.allocate(call.size() + name.length);
    call.copyTo(bytes);
    return TEXT.encodeToString(bytes.put(name).array());
  }

  /** The call's {@code Fermata-Call}. */
  String callName() {
    return IdempotencyKeys.of(call);
  }
}
