package dev.fermata.api;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** An outside call ended without a usable answer. */
public final class CallFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why there is no usable answer. */
  public enum Kind {
    /** The service, or a proxy before it, answered with an error {@link #status}. */
    REFUSED,
    /** The service's answer does not fit the record that was expected. */
    UNREADABLE,
    /** The request may or may not have arrived, and will not be sent again. */
    LOST,
    /** The request may have arrived, but an answer is no longer accepted. */
    TIMED_OUT
  }

  private final Kind kind;
  private final int status;
  private final TreeMap<String, String> headers;
  private final String body;
  private final boolean afterUnknownOutcome;

  /** A failure without headers or a body. */
  public CallFailed(Kind kind, int status, String message) {
    this(kind, status, message, Map.of(), "");
  }

  /** {@code headers} have their names in lower case. */
  public CallFailed(
      Kind kind, int status, String message, Map<String, String> headers, String body) {
    this(kind, status, message, headers, body, false);
  }

  /** {@code afterUnknownOutcome} says that the service may have acted on an earlier attempt. */
  public CallFailed(
      Kind kind,
      int status,
      String message,
      Map<String, String> headers,
      String body,
      boolean afterUnknownOutcome) {
    super(message, null, false, false);
    this.afterUnknownOutcome = afterUnknownOutcome;
    this.headers = new TreeMap<>(headers);
    this.body = body;
    this.kind = kind;
    this.status = status;
  }

  /** Why there is no usable answer. */
  public Kind kind() {
    return kind;
  }

  /**
   * Whether the service may have carried out the call in spite of this failure. It is false only
   * for a refusal that says that nothing was done, with no attempt of unknown outcome before it. A
   * 5xx other than 501 does not say so, since a proxy reports a lost answer as 502, 503 or 504. Nor
   * do 302 and 303, which point to the result of a request.
   */
  public boolean mayHaveActed() {
    return kind != Kind.REFUSED
        || afterUnknownOutcome
        || status == 302
        || status == 303
        || (status >= 500 && status != 501);
  }

  /** The HTTP status of a refusal, or else 0. */
  public int status() {
    return status;
  }

  /** A header of a refusal, whatever the case of its name. Repeated ones are joined by commas. */
  public Optional<String> header(String name) {
    return Optional.ofNullable(headers.get(name.toLowerCase(Locale.ROOT)));
  }

  /** A copy of all headers of a refusal, with names in lower case. Cookies are never recorded. */
  public Map<String, String> headers() {
    return new TreeMap<>(headers);
  }

  /**
   * The body of a refusal or of an unreadable answer, as text, or else empty. Of a status that was
   * retried, and of a 409 to an idempotent call, it is the first 16 KiB.
   */
  public String body() {
    return body;
  }
}
