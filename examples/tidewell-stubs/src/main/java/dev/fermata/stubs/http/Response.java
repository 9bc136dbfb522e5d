package dev.fermata.stubs.http;

/** What a node answered. */
public record Response(int status, String body) {
  public boolean isOverloaded() {
    return status == 429;
  }

  /** Whether the request may or may not have had its effect. */
  public boolean isUnknown() {
    return status >= 500;
  }
}
