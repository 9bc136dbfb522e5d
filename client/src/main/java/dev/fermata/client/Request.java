package dev.fermata.client;

import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One request of the HTTP API.
 *
 * @param type the media type of its body
 * @param timeout how long one node may take over it
 * @param workflow the workflow that it is about, whose home is asked first; null if there is none
 * @param flow the value of its header Fermata-Flow, or null
 * @param isRepeat whether an earlier try may have taken effect
 */
record Request(
    String method,
    String path,
    String type,
    byte[] body,
    Duration timeout,
    @Nullable String workflow,
    @Nullable String flow,
    boolean isRepeat) {

  private static final Pattern WAIT = Pattern.compile("(?<=[?&]wait=)[0-9]{1,18}(?=ms)");

  Request(
      String method,
      String path,
      String type,
      byte[] body,
      Duration timeout,
      @Nullable String workflow) {
    this(method, path, type, body, timeout, workflow, null, false);
  }

  static Request get(String path, Duration timeout) {
    return new Request("GET", path, "application/json", new byte[0], timeout, null);
  }

  boolean onlyReads() {
    return method.equals("GET") || path.equals("/v1/reads") || path.equals("/v1/stamps");
  }

  /** How long a node may hold this request, which is zero unless it is a poll. */
  Duration pollWait() {
    var wait = WAIT.matcher(path);
    return wait.find() ? Duration.ofMillis(Long.parseLong(wait.group())) : Duration.ZERO;
  }

  /** The rest of a poll that has already been held for a part of its wait. */
  Request afterWaiting(Duration held) {
    var rest = WAIT.matcher(path).replaceFirst(Long.toString(pollWait().minus(held).toMillis()));
    return new Request(method, rest, type, body, timeout.minus(held), workflow, flow, isRepeat);
  }

  Request withTimeout(Duration other) {
    return new Request(method, path, type, body, other, workflow, flow, isRepeat);
  }

  Request repeated() {
    return new Request(method, path, type, body, timeout, workflow, flow, true);
  }
}
