package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.HttpAnswers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The detached calls that tell a service what has become of an earlier one: that nobody waits for
 * it any more, or how a prepare ends.
 */
final class Notices {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  /** A body that is no JSON is passed on as a string, which can take six times its size. */
  private static final int MAX_TEXT_BYTES = 4 << 10;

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

  static Intent ending(Intent prepare, Intent.Ends how, @Nullable Answer yes) {
    var terms = prepare.getPrepares();
    var ending = about(prepare).toBuilder().setEnds(how).setEndsInternal(terms.getInternal());
    // After a restore a service may get both, and must not take the second for a repeat.
    ending.setIdempotencyKey(IdempotencyKeys.of(ending.getCall().concat(text(how.name()))));
    return ending
        .setOperation(how == Intent.Ends.CONFIRM ? terms.getConfirm() : terms.getRelease())
        .setRequest(terms.getInternal() ? prepare.getRequest() : bodyOf(prepare, yes))
        .build();
  }

  private static ByteString bodyOf(Intent prepare, @Nullable Answer yes) {
    var answer = yes == null ? ByteString.EMPTY : yes.getBody();
    return ByteString.copyFrom(
        List.of(
            text("{\"request\":"),
            asJson(prepare.getRequest()),
            text(",\"answer\":"),
            asJson(answer),
            text("}")));
  }

  private static ByteString asJson(ByteString body) {
    if (HttpAnswers.isDocument(body)) {
      return body;
    }
    boolean isText = !body.isEmpty() && body.size() <= MAX_TEXT_BYTES && body.isValidUtf8();
    return (isText ? new Json.Text(body.toStringUtf8()) : Json.Literal.NULL).canonical();
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static ByteString keyFor(ByteString call) {
    return ByteString.copyFrom(Digests.sha256(call).substring(16).toByteArray());
  }
}
