package dev.fermata.node.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Runs the JIT warm-up on a background thread, and filters out the log messages of its work. */
final class WarmupThread extends TurboFilter {
  private static final Logger LOG = LoggerFactory.getLogger(WarmupThread.class);

  /** The threads that a warm-up starts are muted with it. */
  private final ThreadLocal<Boolean> muted = new InheritableThreadLocal<>();

  private WarmupThread() {}

  /**
   * Starts the thread. Unlike a failure on any other thread, one here does not halt the node.
   *
   * @param warmup returns what the log should add about its end
   */
  static Thread start(Supplier<String> warmup) {
    return Thread.ofPlatform()
        .name("jit-warmup")
        .daemon()
        .uncaughtExceptionHandler(WarmupThread::logFailure)
        .start(() -> perform(warmup));
  }

  private static void perform(Supplier<String> warmup) {
    var filters = ((LoggerContext) LoggerFactory.getILoggerFactory()).getTurboFilterList();
    var mute = new WarmupThread();
    mute.muted.set(true);
    filters.add(mute);
    long beganAtNanos = System.nanoTime();
    String ending;
    try {
      ending = warmup.get();
    } finally {
      filters.remove(mute);
    }
    long tookNanos = System.nanoTime() - beganAtNanos;
    LOG.info("The warm-up is over, after {} ms{}", NANOSECONDS.toMillis(tookNanos), ending);
  }

  private static void logFailure(Thread thread, Throwable failure) {
    LOG.warn(
        "The warm-up has failed. It uses no real data, so this node keeps running, and may only be"
            + " slower in its first failover. Please report this.",
        failure);
  }

  @Override
  public FilterReply decide(
      Marker marker,
      ch.qos.logback.classic.Logger logger,
      Level level,
      @Nullable String format,
      Object[] arguments,
      @Nullable Throwable thrown) {
    return Boolean.TRUE.equals(muted.get()) ? FilterReply.DENY : FilterReply.NEUTRAL;
  }
}
