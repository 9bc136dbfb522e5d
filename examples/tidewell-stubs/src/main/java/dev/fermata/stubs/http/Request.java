package dev.fermata.stubs.http;

import io.vertx.core.http.HttpMethod;
import org.jspecify.annotations.Nullable;

/**
 * A request that is safe to send again, as all of Fermata's are.
 *
 * @param workflow the one that it is about, if that is known
 * @param flow for a start, the line in which it waits if the cluster is overloaded
 * @param isRepeat whether an earlier try may have taken effect
 */
public record Request(
    HttpMethod method,
    String path,
    String body,
    @Nullable String workflow,
    @Nullable String flow,
    boolean isRepeat) {
  public Request(HttpMethod method, String path, String body) {
    this(method, path, body, null, null, false);
  }

  public Request about(String id) {
    return new Request(method, path, body, id, flow, isRepeat);
  }

  public Request inFlow(@Nullable String name) {
    return new Request(method, path, body, workflow, name, isRepeat);
  }

  Request repeated() {
    return new Request(method, path, body, workflow, flow, true);
  }

  public static Request get(String path) {
    return new Request(HttpMethod.GET, path, "");
  }

  public static Request put(String path, String body) {
    return new Request(HttpMethod.PUT, path, body);
  }

  public static Request post(String path, String body) {
    return new Request(HttpMethod.POST, path, body);
  }

  public static Request delete(String path) {
    return new Request(HttpMethod.DELETE, path, "");
  }
}
