package dev.fermata.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** The threads on which responses are handled and timers run. */
enum Pool {
  /** The JVM's common pool, which the application shares. An open request costs no thread. */
  COMMON {
    @Override
    void after(Duration delay, Runnable action) {
      CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS).execute(action);
    }

    @Override
    CompletableFuture<HttpResponse<byte[]>> send(
        HttpClient http, HttpRequest request, BodyHandler<byte[]> body) {
      return http.sendAsync(request, body);
    }
  },

  /**
   * Threads that no application can use up. Each open request has one, since the JDK completes an
   * asynchronous request on the common pool whatever executor its client has.
   */
  PRIVATE {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The timer only hands the action on.
    void after(Duration delay, Runnable action) {
      TIMER.schedule(() -> THREADS.execute(action), delay.toNanos(), NANOSECONDS);
    }

    @Override
    CompletableFuture<HttpResponse<byte[]>> send(
        HttpClient http, HttpRequest request, BodyHandler<byte[]> body) {
      var response = new CompletableFuture<HttpResponse<byte[]>>();
      var sender =
          THREADS.submit(
              () -> {
                try {
                  response.complete(http.send(request, body));
                } catch (IOException | InterruptedException | RuntimeException e) {
                  response.completeExceptionally(e);
                }
              });
      Futures.whenDone(response, () -> sender.cancel(response.isCancelled()));
      return response;
    }
  };

  private static final ExecutorService THREADS = Executors.newCachedThreadPool(Pool::daemon);
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Pool::daemon);

  abstract void after(Duration delay, Runnable action);

  /** Cancelling the result ends the request. */
  abstract CompletableFuture<HttpResponse<byte[]>> send(
      HttpClient http, HttpRequest request, BodyHandler<byte[]> body);

  private static Thread daemon(Runnable task) {
    var thread = new Thread(task, "fermata-leases");
    thread.setDaemon(true);
    return thread;
  }
}
