package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NEUTRAL;
import static dev.fermata.node.security.Role.ANYONE;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Receipt;
import dev.fermata.core.service.Compression;
import dev.fermata.core.service.DeclaredCharsets;
import dev.fermata.core.service.Retries;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes by which services answer calls. A reply token is all that a service needs. */
record ReplyRoutes(ClientService clientService) {
  private static final Pattern SECONDS = Pattern.compile("[0-9]{1,9}");
  private static final Pattern JSON_TYPE = Pattern.compile("(?i)application/json\\s*(;.*)?");

  private static final ByteString REPEAT = ByteString.copyFromUtf8("{\"repeat\":true}");
  private static final ByteString NO_REPEAT = ByteString.copyFromUtf8("{\"repeat\":false}");

  List<Route> routes() {
    return List.of(
        new Route(NEUTRAL, ANYONE, POST, "/v1/replies/{token}", this::reply),
        new Route(NEUTRAL, ANYONE, POST, "/v1/replies/{token}/heartbeat", this::heartbeat),
        new Route(NEUTRAL, ANYONE, POST, "/v1/replies", this::replyToMany));
  }

  private void replyToMany(Exchange exchange) {
    var successes = clientService.manyReplies();
    ReplyBatch.post(
        exchange,
        (reply, then) -> {
          if (reply.status() == 200) {
            successes.add(reply.token(), reply.leaseOrZero(), reply.body(), then);
          } else {
            post(reply, then);
          }
        },
        this::post);
    successes.send();
  }

  private void heartbeat(Exchange exchange) {
    long lease = ClaimRoutes.parseLease(exchange.parameter("lease"));
    clientService.leases().heartbeat(exchange.segment(2), lease, exchange.answering(_ -> _ -> {}));
  }

  private void post(Reply reply, Consumer<Outcome<Receipt>> then) {
    long lease = reply.leaseOrZero();
    if (reply.endsOnlyTheAttempt()) {
      clientService
          .leases()
          .respond(reply.token(), lease, reply.status(), reply.body(), reply.headers(), then);
    } else {
      clientService
          .leases()
          .answer(reply.token(), lease, reply.status(), reply.body(), reply.charset(), then);
    }
  }

  private void reply(Exchange exchange) {
    var lease = exchange.parameter("lease");
    int status = Reply.statusOf(exchange.parameter("status"), lease);
    var format = exchange.parameter("format");
    if (format != null && !format.equals("text")) {
      throw new IllegalArgumentException("'format' must be text, or be left out for JSON.");
    }
    boolean isNoAnswer = status == 202 || (status == 204 && exchange.body().isEmpty());
    boolean isJson = Retries.isSuccess(status) && format == null;
    if (isJson && !isNoAnswer) {
      // Only the first answer is recorded, so malformed JSON is refused before it can become that.
      var _ = JsonText.ofAnswer(exchange.body());
    }
    var charset = isJson ? "" : DeclaredCharsets.of(exchange.header(HttpHeaderNames.CONTENT_TYPE));
    if (Compression.isNamedBy(exchange.header(HttpHeaderNames.CONTENT_ENCODING))) {
      throw new IllegalArgumentException("A reply cannot be compressed.");
    }
    var text = format == null ? null : wrappedText(exchange, charset);
    var body = text == null ? exchange.body() : ByteString.copyFromUtf8(text);
    var retryAfter = Objects.requireNonNullElse(exchange.parameter("retryAfter"), "0");
    if (!SECONDS.matcher(retryAfter).matches()) {
      throw new IllegalArgumentException("'retryAfter' must be a whole number of seconds.");
    }
    boolean busy = Parameters.flag("busy", exchange.parameter("busy"));
    var headers = Reply.headersOf(Integer.parseInt(retryAfter), busy);
    post(
        new Reply(exchange.subject(), status, body, text == null ? charset : "", lease, headers),
        withReceipt(exchange));
  }

  /** A generated client sends every body as JSON, and so a text as a JSON string. */
  private static @Nullable String wrappedText(Exchange exchange, String charset) {
    var type = String.valueOf(exchange.header(HttpHeaderNames.CONTENT_TYPE));
    if (!JSON_TYPE.matcher(type).matches()) {
      return null;
    }
    try {
      var body = exchange.body();
      if (!charset.isEmpty()) {
        var decoder = Charset.forName(charset, UTF_8).newDecoder();
        body = ByteString.copyFromUtf8(decoder.decode(body.asReadOnlyByteBuffer()).toString());
      }
      return Json.parse(body) instanceof Json.Text(var text) ? text : null;
    } catch (Json.Malformed | CharacterCodingException _) {
      return null;
    }
  }

  static Consumer<Outcome<Receipt>> withReceipt(Exchange exchange) {
    return exchange.whenDone(receipt -> exchange.answer(200, acknowledgement(receipt)));
  }

  private static ByteString acknowledgement(Receipt receipt) {
    return receipt == Receipt.REPEATED ? REPEAT : NO_REPEAT;
  }
}
