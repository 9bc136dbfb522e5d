package dev.fermata.node.gateway;

import dev.fermata.http.Request;
import dev.fermata.http.Server;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Serves only services' replies, and the probe that a load balancer needs. It takes any host and
 * origin, since a reply's token is all that counts here, and no browser adds that by itself.
 */
final class ReplyPort implements Request.Handler {
  private final List<Route> routes;
  private final BodyAggregator bodies;
  private final Meters meters;
  private final BiFunction<Request, Route, Exchange> exchanges;

  ReplyPort(
      List<Route> all,
      BodyAggregator bodies,
      Meters meters,
      BiFunction<Request, Route, Exchange> exchanges) {
    this.routes =
        all.stream()
            .filter(route -> route.isReply() || route.template().equals("/health/ready"))
            .toList();
    this.bodies = bodies;
    this.meters = meters;
    this.exchanges = exchanges;
  }

  @Override
  public Request.Body begin(Request request) {
    var path = Parameters.path(request.target());
    for (var route : routes) {
      if (route.takes(request.method()) && route.matches(path)) {
        return bodies.gather(request, route, exchanges.apply(request, route));
      }
    }
    new Exchange(request, _ -> {})
        .refuse(new Problem(404, "This port takes only POST /v1/replies/TOKEN."));
    return Request.Body.IGNORED;
  }

  @Override
  public void refuse(Request request, int status) {
    new Exchange(request, _ -> {}).refuse(new Problem(status, "This request cannot be read."));
  }

  @Override
  public void gaveUp(Server.Abuse why) {
    meters.gaveUp(why);
  }
}
