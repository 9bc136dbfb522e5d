package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NEUTRAL;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.control.Stamps;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gives each operator's request that changes something its stamp: see {@link Stamps}. */
record Stamping(Admin admin, LaneLoop loop) {
  /** Where a client gets a stamp, before its first try. */
  Route route() {
    return new Route(
        NEUTRAL,
        Role.READ,
        HttpMethod.POST,
        "/v1/stamps",
        exchange -> admin.newStamp(exchange.whenDone(it -> answer(exchange, it))));
  }

  private static void answer(Exchange exchange, Stamp stamp) {
    var text = SerialOrder.text(stamp.getPosition());
    exchange.answer(200, Documents.object(json -> json.writeStringField("stamp", text)));
  }

  /**
   * Runs the handler once the stamp is known. A request that carries none gets a new one, which is
   * undated unless it comes promptly. It is dropped if its client has gone by then.
   */
  Consumer<Exchange> of(BiConsumer<Exchange, Stamp> handler) {
    return exchange -> {
      var carried = exchange.parameter("stamp");
      var body = exchange.body();
      long readAtMillis = loop.millis() - exchange.millisAtGate();
      admin.stamp(
          carried == null ? Stamps.NONE : Stamps.at(SerialOrder.parse(carried)),
          exchange.whenDone(
              stamp -> {
                if (exchange.isAbandoned()) {
                  exchange.refuse(new Problem(408, "The client had gone before the work began."));
                } else {
                  var dated = isPrompt(readAtMillis) ? Stamps.at(stamp.getPosition()) : stamp;
                  exchange.handle(body, it -> handler.accept(it, dated));
                }
              }));
    };
  }

  /**
   * Whether a request that was read then can only just have arrived. What is read soon after a
   * stall may have waited in a socket through all of it.
   */
  private boolean isPrompt(long readAtMillis) {
    long limit = RequestTimings.PROMPT_STAMP_MILLIS;
    return loop.millis() - readAtMillis <= limit
        && loop.stalledUntilMillis() < readAtMillis - limit;
  }
}
