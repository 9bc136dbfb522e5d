package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NAMESPACE;
import static dev.fermata.node.security.Role.ADMIN;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.Json;
import java.util.List;
import java.util.function.Consumer;

/** Lists, defines, pauses and deletes schedules, standing consumers and expiries. */
final class TriggerRoutes {

  List<Route> routes(Stamping stamping) {
    return List.of(
        new Route(
            NAMESPACE, READ, GET, "/v1/triggers", it -> it.tenant().triggers().list(answer(it))),
        new Route(NAMESPACE, ADMIN, PUT, "/v1/admin/triggers/{name}", stamping.of(this::define)),
        new Route(NAMESPACE, ADMIN, DELETE, "/v1/admin/triggers/{name}", stamping.of(this::delete)),
        new Route(
            NAMESPACE,
            ADMIN,
            PUT,
            "/v1/admin/trigger-pauses/{name}",
            stamping.of((it, stamp) -> setPaused(it, true, stamp))),
        new Route(
            NAMESPACE,
            ADMIN,
            DELETE,
            "/v1/admin/trigger-pauses/{name}",
            stamping.of(this::resume)));
  }

  private void define(Exchange exchange, Stamp stamp) {
    exchange
        .tenant()
        .triggers()
        .define(exchange.subject(), Json.parse(exchange.body()), stamp, answer(exchange));
  }

  private void delete(Exchange exchange, Stamp stamp) {
    exchange.tenant().triggers().delete(exchange.subject(), stamp, answer(exchange));
  }

  private void resume(Exchange exchange, Stamp stamp) {
    switch (exchange.parameter("reason")) {
      case null -> setPaused(exchange, false, stamp);
      case "restored" ->
          exchange
              .tenant()
              .triggers()
              .resumeAfterRestore(exchange.subject(), stamp, answer(exchange));
      default -> throw new IllegalArgumentException("A trigger's only 'reason' is restored.");
    }
  }

  private void setPaused(Exchange exchange, boolean paused, Stamp stamp) {
    exchange.tenant().triggers().setPaused(exchange.subject(), paused, stamp, answer(exchange));
  }

  private static Consumer<Outcome<Json>> answer(Exchange exchange) {
    return exchange.whenDone(json -> exchange.answer(200, json.withScale()));
  }
}
