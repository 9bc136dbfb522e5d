package dev.fermata.node.gateway;

import static dev.fermata.node.security.Role.ADMIN;
import static dev.fermata.node.security.Role.READ;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.trigger.Triggers;
import dev.fermata.core.tuple.Json;
import java.util.List;
import java.util.function.Consumer;

/** Lists, defines, pauses and deletes schedules, standing consumers and expiries. */
final class TriggerRoutes {
  private static final String TRIGGER = "/v1/admin/triggers/{name}";
  private static final String PAUSE = "/v1/admin/trigger-pauses/{name}";

  private final Triggers triggers;

  TriggerRoutes(Triggers triggers) {
    this.triggers = triggers;
  }

  List<Route> routes() {
    return List.of(
        new Route(READ, GET, "/v1/triggers", it -> triggers.list(answer(it))),
        new Route(
            ADMIN,
            PUT,
            TRIGGER,
            it -> triggers.define(it.subject(), Json.parse(it.body()), answer(it))),
        new Route(ADMIN, DELETE, TRIGGER, it -> triggers.delete(it.subject(), answer(it))),
        new Route(ADMIN, PUT, PAUSE, it -> triggers.setPaused(it.subject(), true, answer(it))),
        new Route(ADMIN, DELETE, PAUSE, it -> triggers.setPaused(it.subject(), false, answer(it))));
  }

  private static Consumer<Outcome<Json>> answer(Exchange exchange) {
    return exchange.whenDone(json -> exchange.answer(200, json.withScale()));
  }
}
