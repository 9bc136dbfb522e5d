package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NEUTRAL;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.control.Stamps;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.timing.RequestTimings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gives each operator's request that changes something its stamp: see {@link Stamps}. */
final class Stamping {
  /** Beyond so many that wait for a stamp, an opening gets none. */
  private static final int MAX_ASKING = 1_000;

  /**
   * The beginning of a connection. Its first request may have been sent at once and held up since,
   * so a connection on which that does not come at once takes a stamp for it.
   */
  static final class Opening {
    private final long atMillis;
    private Loop.Timer timer = () -> {};
    private Stamp stamp = Stamps.NONE;

    private Opening(long atMillis) {
      this.atMillis = atMillis;
    }

    void requestArrived() {
      timer.cancel();
    }
  }

  private final Admin admin;
  private final LaneLoop loop;
  private int asking;

  Stamping(Admin admin, LaneLoop loop) {
    this.admin = admin;
    this.loop = loop;
  }

  Opening opened() {
    var opening = new Opening(loop.millis());
    opening.timer = loop.after(RequestTimings.SILENT_OPENING_MILLIS, () -> stamp(opening));
    return opening;
  }

  private void stamp(Opening opening) {
    if (asking == MAX_ASKING) {
      return;
    }
    asking++;
    admin.newStamp(
        outcome -> {
          asking--;
          if (outcome instanceof Outcome.Done<Stamp>(var stamp) && isPrompt(opening.atMillis)) {
            opening.stamp = stamp;
          }
        });
  }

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
   * Runs the handler once the stamp is known. A request that carries none gets its {@link
   * Opening}'s, or else a new one, which is undated unless it comes promptly. It is dropped if its
   * client has gone by then.
   */
  Consumer<Exchange> of(BiConsumer<Exchange, Stamp> handler) {
    return exchange -> {
      var carried = exchange.parameter("stamp");
      var body = exchange.body();
      var opening = exchange.opening();
      long readAtMillis =
          opening == null ? loop.millis() - exchange.millisAtGate() : opening.atMillis;
      var ofConnection = opening == null ? Stamps.NONE : opening.stamp;
      admin.stamp(
          carried == null ? ofConnection : Stamps.at(SerialOrder.parse(carried)),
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
