package dev.fermata.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One request of the HTTP API.
 *
 * @param type the media type of its body
 * @param timeout how long one node may take over it
 * @param workflow the workflow that it is about, whose home is asked first; null if there is none
 */
record Request(
    String method,
    String path,
    String type,
    byte[] body,
    Duration timeout,
    @Nullable String workflow) {

  static Request get(String path, Duration timeout) {
    return new Request("GET", path, "application/json", new byte[0], timeout, null);
  }

  Request withTimeout(Duration other) {
    return new Request(method, path, type, body, other, workflow);
  }
}
