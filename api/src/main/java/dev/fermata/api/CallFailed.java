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
    /** The service answered with an error {@link #status}. */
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

  /** A failure without headers or a body. */
  public CallFailed(Kind kind, int status, String message) {
    this(kind, status, message, Map.of(), "");
  }

  /** {@code headers} have their names in lower case. */
  public CallFailed(
      Kind kind, int status, String message, Map<String, String> headers, String body) {
    super(message, null, false, false);
    this.headers = new TreeMap<>(headers);
    this.body = body;
    this.kind = kind;
    this.status = status;
  }

  /** Why there is no usable answer. */
  public Kind kind() {
    return kind;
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
   * retried it is the first 16 KiB.
   */
  public String body() {
    return body;
  }
}
