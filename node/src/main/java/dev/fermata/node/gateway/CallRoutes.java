package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.DEPLOY;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.inspect.CallList;
import dev.fermata.core.schema.CallReport;
import dev.fermata.core.schema.DeliveryState;
import dev.fermata.core.schema.ListCalls;
import dev.fermata.core.schema.ResolveCalls;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.Namespace;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The routes that list, resend and discard undelivered after-commit calls. */
final class CallRoutes {

  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(NAMESPACE, READ, GET, "/v1/calls", this::list),
        new Route(
            NAMESPACE,
            DEPLOY,
            POST,
            "/v1/admin/calls/{id}",
            stamping.of((it, stamp) -> resolve(it, false, stamp))),
        new Route(
            NAMESPACE,
            DEPLOY,
            DELETE,
            "/v1/admin/calls/{id}",
            stamping.of((it, stamp) -> resolve(it, true, stamp))));
  }

  static void write(JsonGenerator json, String name, List<CallReport> calls) throws IOException {
    json.writeArrayFieldStart(name);
    for (var call : calls) {
      json.writeStartObject();
      json.writeStringField("workflow", Namespace.localName(call.getWorkflow()));
      json.writeStringField("key", call.getIdempotencyKey());
      Documents.writeIfAny(json, "call", call.getOpenCall());
      json.writeStringField("service", Namespace.localName(call.getService()));
      json.writeStringField("operation", call.getOperation());
      json.writeStringField("kind", word(call.getKind()));
      boolean prepared =
          call.getKind() == CallReport.Kind.PREPARE
              && call.getStage() == DeliveryState.Stage.CLOSED;
      var stage = call.getUsedUp() ? "used-up" : word(call.getStage());
      json.writeStringField("state", prepared ? "prepared" : stage);
      json.writeNumberField("failedAttempts", call.getFailedAttempts());
      json.writeStringField(
          "lastError", call.getLastError().isEmpty() ? null : call.getLastError());
      long next = call.getNextTry();
      json.writeStringField("nextTry", next == 0 ? null : Instant.ofEpochMilli(next).toString());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void list(Exchange exchange) {
    var state = requireNonNullElse(exchange.parameter("state"), "");
    if (!List.of("", "pending", "failed").contains(state)) {
      throw new IllegalArgumentException("'state' must be pending or failed.");
    }
    var list =
        ListCalls.newBuilder()
            .setPending(!state.equals("failed"))
            .setFailed(!state.equals("pending"))
            .setService(requireNonNullElse(exchange.parameter("service"), ""))
            .setAfter(cursor(exchange.parameter("after")))
            .setLimit(InspectRoutes.limit(exchange.parameter("limit")));
    exchange
        .tenant()
        .calls(
            list,
            InspectRoutes.coverage(exchange),
            exchange.whenDone(page -> exchange.answer(200, json(page))));
  }

  private void resolve(Exchange exchange, boolean discard, Stamp stamp) {
    var state = exchange.parameter("state");
    if (state != null && !state.equals("failed")) {
      throw new IllegalArgumentException("'state' must be failed, or be left out.");
    }
    var resolve =
        ResolveCalls.newBuilder()
            .setIdempotencyKey(requireNonNullElse(exchange.parameter("key"), ""))
            .setOnlyFailed(state != null)
            .setDiscard(discard);
    exchange
        .tenant()
        .intervene(
            exchange.subject(),
            id -> Intervention.resolve(resolve.setWorkflow(id).build()).stamped(stamp),
            exchange.whenDone(status -> exchange.answer(200, Documents.status(status))));
  }

  static ByteString cursor(@Nullable String text) {
    try {
      return ByteString.copyFrom(Base64.getUrlDecoder().decode(requireNonNullElse(text, "")));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("'after' must be the 'next' of an earlier page.", e);
    }
  }

  private static ByteString json(CallList page) {
    var next = page.next();
    var text = Base64.getUrlEncoder().withoutPadding();
    return Documents.object(
        json -> {
          write(json, "calls", page.calls());
          json.writeStringField(
              "next", next == null ? null : text.encodeToString(next.toByteArray()));
          json.writeFieldName("silent");
          var silent = page.silent().stream().mapToInt(Integer::intValue).toArray();
          json.writeArray(silent, 0, silent.length);
        });
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
