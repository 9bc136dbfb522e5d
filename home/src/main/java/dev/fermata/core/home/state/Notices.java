package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.workflow.binding.HttpAnswers;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The detached calls that tell a service what has become of an earlier one: that nobody waits for
 * it any more, or how a prepare ends.
 */
public final class Notices {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  /** A body that is no JSON is passed on as a string, which can take six times its size. */
  private static final int MAX_TEXT_BYTES = 4 << 10;

  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("^\uFEFF");

  /** The headers that would be false of an ending, or make it pass for a repeat of its prepare. */
  private static final Pattern ABOUT_ONE_REQUEST =
      Pattern.compile("content-.*|if-.*|(repr-)?digest|.*idempotency.*|.*request-id");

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
    ending.setOperation(how == Intent.Ends.CONFIRM ? terms.getConfirm() : terms.getRelease());
    if (terms.getInternal()) {
      return ending.setRequest(prepare.getRequest()).build();
    }
    prepare.getHttp().getHeadersList().stream()
        .filter(header -> !ABOUT_ONE_REQUEST.matcher(header.getName()).matches())
        .forEach(header -> ending.getHttpBuilder().addHeaders(header));
    return ending.setWaitsApart(true).setRequest(bodyOf(prepare, yes)).build();
  }

  private static ByteString bodyOf(Intent prepare, @Nullable Answer yes) {
    var body =
        text("{\"request\":")
            .concat(asJson(Answer.newBuilder().setBody(prepare.getRequest()).build()))
            .concat(text(",\"answer\":"))
            .concat(asJson(yes == null ? Answer.getDefaultInstance() : yes));
    var target = prepare.getHttp().getTarget();
    if (!target.isEmpty() && !target.equals(prepare.getOperation())) {
      body = body.concat(text(",\"target\":")).concat(new Json.Text(target).canonical());
    }
    return body.concat(text("}"));
  }

  /** Answers are read leniently, so a byte order mark and bytes that are no UTF-8 must go here. */
  private static ByteString asJson(Answer message) {
    var body = message.getBody();
    if (HttpAnswers.isDocument(body)) {
      return text(BYTE_ORDER_MARK.matcher(body.toStringUtf8()).replaceFirst(""));
    }
    boolean isText = body.isValidUtf8() || !message.getCharset().isEmpty();
    boolean fits = !body.isEmpty() && body.size() <= MAX_TEXT_BYTES;
    return (isText && fits ? new Json.Text(HttpAnswers.text(message)) : Json.Literal.NULL)
        .canonical();
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }

  /** The call that cancels this one, or that confirms or releases it. */
  public static ByteString keyFor(ByteString call) {
    return ByteString.copyFrom(Digests.sha256(call).substring(16).toByteArray());
  }
}
