package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.DEPLOY;
import static io.netty.handler.codec.http.HttpMethod.GET;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.ListTickets;
import dev.fermata.core.schema.TicketPage;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import java.util.Base64;
import java.util.List;

/**
 * The route that tells an operator who has reserved a channel's tuples. A channel's owner also
 * learns the ids of other namespaces' workflows, since they keep its tuples from it.
 */
final class ReservationRoutes {
  List<Route> routes() {
    return List.of(new Route(NAMESPACE, DEPLOY, GET, "/v1/admin/reservations", this::list));
  }

  private void list(Exchange exchange) {
    var name = exchange.parameter("channel");
    var key = exchange.parameter("key");
    if (name == null || key == null) {
      throw new IllegalArgumentException("Give both 'channel' and 'key'.");
    }
    var list =
        ListTickets.newBuilder()
            .setChannel(Limits.channel(name, key))
            .setAfter(CallRoutes.cursor(exchange.parameter("after")))
            .setLimit(InspectRoutes.limit(exchange.parameter("limit")));
    exchange
        .tenant()
        .reservations(
            list, exchange.whenDone(it -> exchange.answer(200, json(it, exchange.namespace()))));
  }

  private static ByteString json(TicketPage page, Namespace owner) {
    var next = Base64.getUrlEncoder().withoutPadding().encodeToString(page.getNext().toByteArray());
    return Documents.object(
        json -> {
          json.writeArrayFieldStart("reservations");
          for (var ticket : page.getTicketsList()) {
            json.writeStartObject();
            var holder = ticket.getId().getWorkflow();
            json.writeStringField("workflow", Namespace.localName(holder));
            if (!owner.owns(holder)) {
              json.writeStringField("namespace", Namespace.of(holder).name());
            }
            json.writeNumberField(
                "millisLeft", Math.max(0, ticket.getDeadline() - page.getShardTime()));
            json.writeArrayFieldStart("tuples");
            for (var row : ticket.getRowsList()) {
              json.writeStartObject();
              Documents.writeRaw(json, "tuple", row.getTuple());
              json.writeNumberField("count", row.getCount());
              json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeStringField("next", next.isEmpty() ? null : next);
        });
  }
}
