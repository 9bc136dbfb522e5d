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
 * virtual time, and a {@link Practice} serves ordinary work over real sockets. See
 * journal/cold-starts.md.
 */
public final class JitWarmup {
  /** The practice is cut short after this long. It is the price of each start. */
  private static final Duration FOR_PRACTICE = Duration.ofSeconds(15);

  /** After this long the node is ready in any case, since CPU must be scarce. */
  private static final Duration AT_MOST = Duration.ofSeconds(25);

  /**
   * What the practice needs of its node.
   *
   * @param auditLogs a gateway needs them, but the practice makes no request that is audited
   * @param monitor makes the node's kind of monitor, for other meters than the node's
   */
  public record Parts(AuditLogs auditLogs, Function<Meters, Monitor> monitor) {}

  private JitWarmup() {}

  /** Runs it in the background. The result completes once it has ended, failed or timed out. */
  public static CompletableFuture<?> start(Parts parts) {
    var over = new CompletableFuture<Boolean>();
    WarmupThread.start(
        () -> {
          try {
            run(parts);
          } finally {
            over.complete(true);
          }
        });
    return over.completeOnTimeout(false, AT_MOST.toMillis(), MILLISECONDS);
  }

  private static void run(Parts parts) {
    long endsAtNanos = System.nanoTime() + FOR_PRACTICE.toNanos();
    try (var practice = new Practice(Practice.usualBookings())) {
      practice.start(parts);
      Warmup.run();
      var _ = practice.await(Duration.ofNanos(endsAtNanos - System.nanoTime()));
    }
  }
}
