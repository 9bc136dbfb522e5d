package dev.fermata.node.gateway;

import static dev.fermata.node.gateway.Scope.NEUTRAL;
import static dev.fermata.node.security.Role.ANYONE;
import static io.netty.handler.codec.http.HttpMethod.GET;

import com.google.protobuf.ByteString;
import dev.fermata.node.console.Asset;
import java.util.List;

/** The routes for static files. They need no token, since they reveal nothing about the cluster. */
final class ConsoleRoutes {
  private final InspectionExecutor inspectionExecutor;

  ConsoleRoutes(InspectionExecutor inspectionExecutor) {
    this.inspectionExecutor = inspectionExecutor;
  }

  List<Route> routes() {
    return List.of(
        new Route(NEUTRAL, ANYONE, GET, "/", exchange -> serve(exchange, "index.html")),
        new Route(
            NEUTRAL,
            ANYONE,
            GET,
            "/console/{file}",
            exchange -> serve(exchange, exchange.subject())),
        new Route(
            NEUTRAL, ANYONE, GET, "/openapi.yaml", exchange -> serve(exchange, "openapi.yaml")));
  }

  private void serve(Exchange exchange, String name) {
    inspectionExecutor.prepare(
        exchange,
        () -> Asset.named(name),
        found ->
            found.ifPresentOrElse(
                asset -> send(exchange, asset),
                () -> exchange.refuse(new Problem(404, "The console has no such file."))));
  }

  private static void send(Exchange exchange, Asset asset) {
    exchange.addHeader("content-security-policy", Asset.POLICY);
    exchange.addHeader("x-content-type-options", "nosniff");
    exchange.answer(200, asset.type(), ByteString.copyFrom(asset.content()));
  }
}
