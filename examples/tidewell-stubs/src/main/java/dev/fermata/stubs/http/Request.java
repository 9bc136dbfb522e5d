package dev.fermata.stubs.http;

import io.vertx.core.http.HttpMethod;
import org.jspecify.annotations.Nullable;

/**
 * A request that is safe to send again, as all of Fermata's are.
 *
 * @param workflow the one that it is about, if that is known
 */
public record Request(HttpMethod method, String path, String body, @Nullable String workflow) {
  public Request(HttpMethod method, String path, String body) {
    this(method, path, body, null);
  }

  public Request about(String id) {
    return new Request(method, path, body, id);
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
