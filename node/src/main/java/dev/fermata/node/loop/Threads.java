package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.VertxInternal;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's threads, apart from those of its storage: a loop for each lane, and a few helpers. */
public final class Threads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Threads.class);
  private static final int HELPERS = 2;

  private final VertxInternal vertx;
  private final ExecutorService helpers;
  private final List<LaneLoop> loops;

  /**
   * Starts the threads.
   *
   * @param onFailure is given whatever escapes from a task; in a node, {@link Halt#because}
   */
  public Threads(int lanes, Consumer<Throwable> onFailure) {
    this(lanes, new Pace(), onFailure);
  }

  /** Starts threads that set this pace, for others to keep to. */
  public Threads(int lanes, Pace pace, Consumer<Throwable> onFailure) {
    var noFiles =
        new FileSystemOptions().setClassPathResolvingEnabled(false).setFileCachingEnabled(false);
    var options =
        new VertxOptions()
            .setEventLoopPoolSize(lanes)
            .setPreferNativeTransport(true)
            .setFileSystemOptions(noFiles)
            .setMaxEventLoopExecuteTime(5)
            .setMaxEventLoopExecuteTimeUnit(SECONDS);
    vertx = (VertxInternal) Vertx.vertx(options);
    // Core tasks never get this far, so an exception here is one connection's trouble.
    vertx.exceptionHandler(
        failure -> {
          if (failure instanceof Error) {
            onFailure.accept(failure);
          } else {
            LOG.warn("An HTTP exchange failed", failure);
          }
        });
    var named = Thread.ofPlatform().daemon().name("helper-", 0).factory();
    helpers = Executors.newFixedThreadPool(HELPERS, named);
    loops =
        Stream.generate(
                () -> new LaneLoop(vertx.createEventLoopContext(), pace, helpers, onFailure))
            .limit(lanes)
            .toList();
    var first = loops.getFirst();
    first.execute(() -> first.every(Pace.MILLIS_BETWEEN_LOOKS, pace::look));
  }

  public VertxInternal vertx() {
    return vertx;
  }

  public List<LaneLoop> loops() {
    return loops;
  }

  @Override
  public void close() {
    helpers.shutdownNow();
    vertx.close().await();
  }
}
