package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.ADMIN;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.ChannelUse.Right;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Grants.Grant;
import java.util.List;

/** The routes that describe a namespace, and open its channels to others. */
final class NamespaceRoutes {
  private NamespaceRoutes() {}

  static List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(NAMESPACE, READ, GET, "/v1/namespace", NamespaceRoutes::describe),
        new Route(NAMESPACE, READ, GET, "/v1/grants", NamespaceRoutes::list),
        new Route(
            NAMESPACE,
            ADMIN,
            PUT,
            "/v1/admin/grants",
            stamping.of((it, stamp) -> change(it, false, stamp))),
        new Route(
            NAMESPACE,
            ADMIN,
            DELETE,
            "/v1/admin/grants",
            stamping.of((it, stamp) -> change(it, true, stamp))));
  }

  private static void describe(Exchange exchange) {
    Documents.Fields fields =
        json -> {
          json.writeStringField("name", exchange.namespace().name());
          Documents.writeTexts(json, "types", exchange.tenant().types());
          json.writeBooleanField("readOnly", exchange.tenant().isReadOnly());
          json.writeBooleanField("restoring", exchange.tenant().isRestoring());
        };
    exchange.answer(200, Documents.object(fields));
  }

  private static void list(Exchange exchange) {
    exchange.tenant().grants(exchange.answering(NamespaceRoutes::grants));
  }

  private static void change(Exchange exchange, boolean revoke, Stamp stamp) {
    var channel = exchange.parameter("channel");
    var to = exchange.parameter("to");
    if (channel == null || to == null) {
      throw new IllegalArgumentException("Give both 'channel' and 'to'.");
    }
    var rights = exchange.parameters("right").stream().map(Right::parse).toList();
    exchange
        .tenant()
        .grant(
            channel,
            Namespace.named(to),
            rights,
            revoke,
            stamp,
            exchange.answering(NamespaceRoutes::grant));
  }

  private static Documents.Fields grants(List<Grant> grants) {
    return json -> {
      json.writeArrayFieldStart("grants");
      for (var grant : grants) {
        json.writeStartObject();
        grant(grant).write(json);
        json.writeEndObject();
      }
      json.writeEndArray();
    };
  }

  private static Documents.Fields grant(Grant grant) {
    return json -> {
      json.writeStringField("namespace", Namespace.of(grant.channel()).name());
      json.writeStringField("channel", Namespace.localName(grant.channel()));
      json.writeStringField("to", grant.to().name());
      Documents.writeTexts(json, "rights", grant.rights().stream().map(Right::toString).toList());
    };
  }
}
