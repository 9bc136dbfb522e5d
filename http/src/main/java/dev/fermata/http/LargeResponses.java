package dev.fermata.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ChannelFuture;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The large responses that a server's trusted clients have not read yet. A handler that can refuse
 * one asks first, so these stay below the limit at which connections are closed, and a client that
 * reads late loses nothing.
 */
final class LargeResponses {
  private record Unread(Connection connection, ChannelFuture written, long sinceNanos) {}

  private final Server.Limits limits;

  /** The oldest first. */
  private final SequencedSet<Unread> unread = new LinkedHashSet<>();

  private long bytes;

  LargeResponses(Server.Limits limits) {
    this.limits = limits;
  }

  void add(Connection connection, ChannelFuture written, long size) {
    var response = new Unread(connection, written, System.nanoTime());
    unread.add(response);
    bytes += size;
    var _ =
        written.addListener(
            _ -> {
              unread.remove(response);
              bytes -= size;
            });
  }

  /**
   * Any room will do, so that no response is too large to be sent ever. If there is none, the
   * clients that have had their time to read are closed, which makes room for a later try.
   */
  boolean haveRoom() {
    if (bytes <= limits.maxHeldBytes() / 4 * 3) {
      return true;
    }
    long overdue = System.nanoTime() - MILLISECONDS.toNanos(limits.requestTimeoutMillis());
    while (!unread.isEmpty() && unread.getFirst().sinceNanos - overdue < 0) {
      var connection = unread.removeFirst().connection;
      // As a task of its own, since closing a connection calls back into its requests.
      connection.loop().thread().execute(() -> connection.loop().run(connection::shed));
    }
    return false;
  }
}
