package dev.fermata.node.calls;

import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpVersion;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One connection to a service, and how long it can be trusted when idle. A request that crosses the
 * server's closing of an idle connection is lost, and a once call with it, so we hang up first.
 */
final class Line {
  /** For a server that does not say. The most impatient of the common ones, gunicorn, waits 2 s. */
  private static final long TRUSTED_IDLE_MILLIS = 1_500;

  /** An HTTP/2 server says goodbye before it closes. */
  private static final long MOST_IDLE_MILLIS = 30_000;

  private static final int MOST_STREAMS = 10_000;
  private static final Pattern TIMEOUT = Pattern.compile("timeout=([0-9]{1,6})");

  final HttpClientConnection connection;
  final Set<Posting> postings = new HashSet<>(2);
  private final boolean multiplexed;
  private long trustedIdleMillis = -1;
  private long lastUsedMillis;
  private boolean spent;

  Line(HttpClientConnection connection, long nowMillis) {
    this.connection = connection;
    this.multiplexed = connection.protocolVersion() == HttpVersion.HTTP_2;
    this.lastUsedMillis = nowMillis;
  }

  boolean hasRoom() {
    long room = multiplexed ? Math.min(connection.maxActiveStreams(), MOST_STREAMS) : 1;
    return !spent && postings.size() < room;
  }

  /** It will take no more calls. */
  void spend() {
    spent = true;
  }

  void answered(HttpClientResponse response, long nowMillis) {
    lastUsedMillis = nowMillis;
    if (multiplexed) {
      trustedIdleMillis = MOST_IDLE_MILLIS;
      return;
    }
    var wish = response.getHeader(HttpHeaders.CONNECTION);
    spent |=
        response.version() == HttpVersion.HTTP_1_0
            || (wish != null && wish.toLowerCase(Locale.ROOT).contains("close"));
    if (trustedIdleMillis < 0) {
      var timeout = TIMEOUT.matcher(String.valueOf(response.getHeader("keep-alive")));
      trustedIdleMillis =
          timeout.find()
              ? Math.min(Long.parseLong(timeout.group(1)) * 1000 / 2, MOST_IDLE_MILLIS)
              : TRUSTED_IDLE_MILLIS;
    }
  }

  void broke() {
    spent |= !multiplexed;
  }

  boolean isDone(long nowMillis) {
    long trusted = trustedIdleMillis < 0 ? TRUSTED_IDLE_MILLIS : trustedIdleMillis;
    return postings.isEmpty() && (spent || nowMillis - lastUsedMillis > trusted);
  }
}
