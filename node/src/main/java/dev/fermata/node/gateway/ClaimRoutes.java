package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.WORK;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.ClaimSender.Claim;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.worker.calls.LeasedCall;
import java.io.IOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The route by which workers pull the calls of a service that has no address. */
final class ClaimRoutes {
  private static final long USUAL_LEASE_MILLIS = 30_000;
  private static final Pattern JSON_TYPE =
      Pattern.compile("(?i)[^;]*[/+-]json([-+][^;]*)?\\s*(;.*)?");

  private ClaimRoutes() {}

  static List<Route> routes() {
    return List.of(
        new Route(NAMESPACE, WORK, PUT, "/v1/services/{name}/claims/{id}", ClaimRoutes::claim));
  }

  /** Parses the {@code lease} of a claimed call, as a worker sends it back. */
  static long parseLease(@Nullable String text) {
    if (text == null || text.length() != 16 || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException("'lease' must be the lease that came with the call.");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  private static void claim(Exchange exchange) {
    if (!exchange.principal().mayClaimCallsOf(exchange.segment(2))) {
      exchange.refuse(
          new Problem(
              403,
              "This token may not claim that service's calls. Make one with 'fermata token --service'."));
      return;
    }
    var lease = exchange.parameter("lease");
    var limit = exchange.parameter("limit");
    var claim =
        new Claim(
            exchange.segment(2),
            exchange.subject(),
            limit == null ? 1 : limit.matches("[0-9]{1,9}") ? Integer.parseInt(limit) : 0,
            Parameters.waitMillis(exchange.parameter("wait")),
            lease == null ? USUAL_LEASE_MILLIS : Parameters.durationMillis("lease", lease),
            Parameters.flag("endings", exchange.parameter("endings")));
    BooleanSupplier isGone = () -> exchange.isAbandoned() || !exchange.isStillAuthorized();
    exchange.tenant().claim(claim, isGone, exchange.whenDone(answerer(exchange)));
  }

  private static Consumer<List<LeasedCall>> answerer(Exchange exchange) {
    return calls ->
        exchange.answerWithCalls(
            Documents.object(
                json -> {
                  json.writeArrayFieldStart("calls");
                  for (var call : calls) {
                    write(json, call);
                  }
                  json.writeEndArray();
                }));
  }

  private static void write(JsonGenerator json, LeasedCall call) throws IOException {
    var intent = call.intent();
    json.writeStartObject();
    json.writeStringField("token", call.token());
    json.writeStringField("lease", HexFormat.of().toHexDigits(call.lease()));
    json.writeStringField("call", call.name());
    json.writeStringField("operation", intent.getOperation());
    json.writeStringField("workflow", Namespace.localName(call.workflow()));
    json.writeStringField("namespace", Namespace.of(call.workflow()).name());
    json.writeStringField("key", call.key());
    json.writeBooleanField("once", intent.getKind() == Intent.Kind.ONCE);
    json.writeNumberField("attempt", intent.getRepeat().getAttempts() + 1);
    Documents.writeIfAny(json, "traceparent", call.trace());
    Documents.writeIfAny(json, "method", intent.getHttp().getMethod());
    Documents.writeIfAny(json, "target", intent.getHttp().getTarget());
    if (intent.getEnds() != Intent.Ends.NOTHING) {
      json.writeBooleanField("ending", true);
    }
    var headers = new LinkedHashMap<String, String>();
    for (var header : intent.getHttp().getHeadersList()) {
      headers.merge(header.getName(), header.getValue(), (first, next) -> first + ", " + next);
    }
    if (!headers.isEmpty()) {
      json.writeObjectFieldStart("headers");
      for (var header : headers.entrySet()) {
        json.writeStringField(header.getKey(), header.getValue());
      }
      json.writeEndObject();
    }
    writeRequest(json, intent.getRequest(), headers.get("content-type"));
    json.writeEndObject();
  }

  /** A request that declares no type is JSON that the cluster has written. Any other is text. */
  static void writeRequest(JsonGenerator json, ByteString request, @Nullable String type)
      throws IOException {
    if (type == null) {
      Documents.writeRaw(json, "body", request);
      return;
    }
    json.writeStringField("text", request.toStringUtf8());
    if (JSON_TYPE.matcher(type).matches()) {
      Documents.writeRaw(json, "body", valueOf(request));
    } else {
      json.writeStringField("body", request.toStringUtf8());
    }
  }

  /** It is written anew, so that no request can spoil the response. Empty if it is malformed. */
  private static ByteString valueOf(ByteString request) {
    try {
      return JsonText.of(request).withScale(JsonText.ROOT);
    } catch (Json.Malformed _) {
      return ByteString.EMPTY;
    }
  }
}
