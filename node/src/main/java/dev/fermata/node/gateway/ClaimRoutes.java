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
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The route by which workers pull the calls of a service that has no address. */
final class ClaimRoutes {
  private static final long USUAL_LEASE_MILLIS = 30_000;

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
            lease == null ? USUAL_LEASE_MILLIS : Parameters.durationMillis("lease", lease));
    exchange.tenant().claim(claim, exchange::isAbandoned, exchange.whenDone(answerer(exchange)));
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
    if (intent.getHttp().getHeadersCount() > 0) {
      json.writeObjectFieldStart("headers");
      for (var header : intent.getHttp().getHeadersList()) {
        json.writeStringField(header.getName(), header.getValue());
      }
      json.writeEndObject();
    }
    // Only an operation with options of its own can have a request that is not JSON.
    if (!intent.hasHttp() || isJson(intent.getRequest())) {
      Documents.writeRaw(json, "body", intent.getRequest());
    } else {
      json.writeStringField("body", intent.getRequest().toStringUtf8());
    }
    json.writeEndObject();
  }

  private static boolean isJson(ByteString request) {
    try {
      var _ = request.isEmpty() ? null : JsonText.of(request);
      return true;
    } catch (Json.Malformed _) {
      return false;
    }
  }
}
