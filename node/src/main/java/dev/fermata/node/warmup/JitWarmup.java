package dev.fermata.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.fermata.core.port.Monitor;
import dev.fermata.node.gateway.Meters;
import dev.fermata.node.security.AuditLogs;
import dev.fermata.warmup.Warmup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A node's warm-up. Its two parts run side by side: {@link Warmup} plays crowds and failures in
 * virtual time, and a {@link Practice} serves ordinary work over real sockets. Recovery comes
 * first, so it begins after the replay of the logs, and can be ended at any time. See
 * journal/cold-starts.md.
 */
public final class JitWarmup {
  /** The practice is cut short after this long. It is the price of each start. */
  private static final Duration FOR_PRACTICE = Duration.ofSeconds(15);

  /** This long after the node's start the warm-up ends in any case, since CPU must be scarce. */
  private static final Duration AT_MOST = Duration.ofSeconds(25);

  /**
   * What the practice needs of its node.
   *
   * @param auditLogs a gateway needs them, but the practice makes no request that is audited
   * @param monitor makes the node's kind of monitor, for other meters than the node's
   */
  public record Parts(AuditLogs auditLogs, Function<Meters, Monitor> monitor) {}

  /** Completes with the words that the log adds about why it ended. */
  private final CompletableFuture<String> end = new CompletableFuture<>();

  public JitWarmup() {
    this(AT_MOST);
  }

  JitWarmup(Duration atMost) {
    var _ = end.completeOnTimeout(", since its time is up", atMost.toMillis(), MILLISECONDS);
  }

  /** Runs it in the background, once the node has replayed its logs. Returns its thread. */
  public Thread start(Parts parts, CompletableFuture<?> replayed) {
    return WarmupThread.start(
        () -> {
          try {
            CompletableFuture.anyOf(replayed, end).join();
            if (!end.isDone()) {
              run(parts);
            }
          } finally {
            end.complete("");
          }
          return end.join();
        });
  }

  /** Ends it at once, since real work needs the cores. Any thread may call it. */
  public void giveWay() {
    end.complete(", since real work is waiting");
  }

  /** Runs the task once the warm-up has finished, failed, timed out or given way. */
  public void whenOver(Runnable task) {
    var _ = end.thenRun(task);
  }

  private void run(Parts parts) {
    try (var practice = new Practice(Practice.usualBookings(), FOR_PRACTICE)) {
      whenOver(practice::cutShort);
      practice.start(parts);
      Warmup.run(end::isDone);
      var _ = practice.await();
    }
  }
}
