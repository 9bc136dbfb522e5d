package dev.fermata.spring;

import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.apache.coyote.AbstractProtocol;
import org.apache.coyote.http2.Http2Protocol;

/**
 * Keeps threads of Tomcat for participants. Requests that wait for a prepared row could take all of
 * them, and the confirm that frees the row would then wait in Tomcat's queue, unread.
 *
 * <p>So Tomcat gets more threads, and its limit and its queue move here, where a request's path is
 * known. As many of the application's requests run at once as it has configured.
 */
final class ReservedThreads extends ValveBase {
  /** So many requests wait here for as long as it takes, each with a thread. */
  static final int MAX_WAITING = 500;

  /** Any more wait only while requests finish, and get 503 once none has for this long. */
  private static final long STANDSTILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int THREADS_FOR_ENDINGS = 16;

  private final Map<AbstractProtocol<?>, Line> lines = new ConcurrentHashMap<>();
  private final Set<String> participantPaths;
  private final int reserved;

  ReservedThreads(Set<String> participantPaths, int maxPreparing) {
    super(true);
    this.participantPaths = participantPaths;
    reserved = maxPreparing + PreparedTransactions.MAX_WAITING + THREADS_FOR_ENDINGS;
  }

  @Override
  public void invoke(Request request, Response response) throws IOException, ServletException {
    var protocol = (AbstractProtocol<?>) request.getConnector().getProtocolHandler();
    var line = lines.computeIfAbsent(protocol, this::takeOverLimit);
    // An asynchronous request that comes back has had its turn, and may have had its effect.
    if (request.isAsync()
        || participantPaths.contains(request.getServletPath() + request.getPathInfo())) {
      getNext().invoke(request, response);
    } else if (line.enter()) {
      try {
        getNext().invoke(request, response);
      } finally {
        line.leave();
      }
    } else {
      response.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
    }
  }

  private Line takeOverLimit(AbstractProtocol<?> protocol) {
    for (var upgrade : protocol.findUpgradeProtocols()) {
      if (upgrade instanceof Http2Protocol http2) {
        // Each connection has a queue of its own too.
        http2.setMaxConcurrentStreamExecution(Integer.MAX_VALUE);
      }
    }
    int limit = protocol.getMaxThreads();
    if (limit < 0) {
      return new Line(Integer.MAX_VALUE - MAX_WAITING); // Virtual threads have no limit.
    }
    protocol.setMaxThreads(limit + MAX_WAITING + reserved);
    return new Line(limit);
  }

  private static final class Line {
    private final Semaphore running;
    private final Semaphore places;
    private volatile long movedAtNanos = System.nanoTime();

    Line(int limit) {
      running = new Semaphore(limit, true);
      places = new Semaphore(limit + MAX_WAITING, true);
    }

    boolean enter() {
      try {
        while (!places.tryAcquire(patienceNanos(), TimeUnit.NANOSECONDS)) {
          if (patienceNanos() <= 0) {
            return false;
          }
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
      movedAtNanos = System.nanoTime();
      running.acquireUninterruptibly();
      return true;
    }

    void leave() {
      movedAtNanos = System.nanoTime();
      running.release();
      places.release();
    }

    private long patienceNanos() {
      return movedAtNanos + STANDSTILL_NANOS - System.nanoTime();
    }
  }
}
