package dev.fermata.benchmarks.peers;

import dev.fermata.stubs.http.ApiPaths;
import dev.fermata.stubs.http.Request;
import dev.fermata.stubs.http.Response;
import dev.fermata.verification.history.Json;
import io.vertx.core.http.HttpMethod;
import java.util.Map;

/** Speaks to Restate's own ingress. A submission is answered only with its outcome. */
final class RestatePaths implements ApiPaths {
  private static final int BEGUN_ALREADY = 409;

  /** The parts of {@code /v1/KIND/ID?QUERY}. */
  private record Address(String kind, String id) {
    static Address of(Request request) {
      var parts = request.path().split("[/?]", -1);
      return new Address(parts[2], parts.length > 3 ? parts[3] : "");
    }
  }

  @Override
  public Request translateRequest(Request request) {
    var to = Address.of(request);
    if (request.method().equals(HttpMethod.GET)) {
      return Request.get("/restate/workflow/" + to.kind() + "/" + to.id() + "/attach");
    }
    var path =
        switch (to.kind()) {
          case "replies" -> "/restate/awakeables/" + to.id() + "/resolve";
          case "reads" -> "/reads/run";
          default -> "/" + to.kind() + "/" + to.id() + "/run";
        };
    return Request.post(path, request.body());
  }

  /** A submission that is sent again finds its workflow running, and goes on to wait for it. */
  @Override
  public Response translateResponse(Request request, Response response) {
    return response.status() == BEGUN_ALREADY
        ? new Response(202, Json.write(Map.of("id", Address.of(request).id(), "state", "running")))
        : response;
  }
}
