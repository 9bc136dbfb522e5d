package dev.fermata.node.gateway;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.control.Stamps;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gives each operator's request that changes something its stamp: see {@link Stamps}. */
record Stamping(Admin admin) {
  /** Where a client gets a stamp, before its first try. */
  Route route() {
    return new Route(
        Role.READ,
        HttpMethod.POST,
        "/v1/stamps",
        exchange -> admin.stamp(Stamps.NONE, exchange.whenDone(it -> answer(exchange, it))));
  }

  private static void answer(Exchange exchange, Position stamp) {
    var text = stamp.equals(Stamps.NONE) ? null : SerialOrder.text(stamp);
    exchange.answer(200, Documents.object(json -> json.writeStringField("stamp", text)));
  }

  /**
   * Runs the handler once the stamp is known. A request that carries none gets a new one, so it is
   * dropped if its client has gone by then: that client may have made later requests since.
   */
  Consumer<Exchange> of(BiConsumer<Exchange, Position> handler) {
    return exchange -> {
      var carried = exchange.parameter("stamp");
      var body = exchange.body();
      admin.stamp(
          carried == null ? Stamps.NONE : SerialOrder.parse(carried),
          exchange.whenDone(
              stamp -> {
                if (exchange.isAbandoned()) {
                  exchange.refuse(new Problem(408, "The client had gone before the work began."));
                } else {
                  exchange.handle(body, it -> handler.accept(it, stamp));
                }
              }));
    };
  }
}
