package dev.fermata.stubs.http;

/**
 * What a node answered.
 *
 * @param retryAfterSeconds how long to wait before a refused request is sent again
 */
public record Response(int status, String body, long retryAfterSeconds) {
  public Response(int status, String body) {
    this(status, body, 1);
  }

  public boolean isOverloaded() {
    return status == 429;
  }

  /** Whether the request may or may not have had its effect. */
  public boolean isUnknown() {
    return status >= 500;
  }
}
