package dev.fermata.node.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.http.Netty;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A node's threads, apart from those of its storage: a loop for each lane, and a few helpers. */
public final class Threads implements AutoCloseable {
  private static final int HELPERS = 2;
  private static final int PROGRAM_LOADERS = 2;

  /**
   * This is far more than the stack of the sandbox that tried a program, so its static initializers
   * fit here whatever has been compiled. Only pages that are used count.
   */
  private static final long LOADER_STACK_BYTES = 256 << 20;

  private final EventLoopGroup laneThreads;
  private final EventLoopGroup acceptor = Netty.eventLoops("acceptor", 1);
  private final ExecutorService helpers =
      Executors.newFixedThreadPool(
          HELPERS, Thread.ofPlatform().daemon().name("helper-", 0).factory());
  private final ExecutorService programLoaders =
      Executors.newFixedThreadPool(
          PROGRAM_LOADERS,
          Thread.ofPlatform()
              .daemon()
              .stackSize(LOADER_STACK_BYTES)
              .name("program-loader-", 0)
              .factory());
  private final List<LaneLoop> loops;

  /**
   * Starts the threads.
   *
   * @param onFailure is given whatever escapes from a task; in a node, {@link Halt#because}
   */
  public Threads(int lanes, Consumer<Throwable> onFailure) {
    this(lanes, new BatchWindow(), onFailure);
  }

  /** Starts threads that drive the given batch window, which other threads may share. */
  public Threads(int lanes, BatchWindow batchWindow, Consumer<Throwable> onFailure) {
    laneThreads = Netty.eventLoops("lane", lanes);
    loops =
        Stream.generate(
                () ->
                    new LaneLoop(
                        laneThreads.next(), batchWindow, helpers, programLoaders, onFailure))
            .limit(lanes)
            .toList();
    var first = loops.getFirst();
    first.execute(() -> first.every(BatchWindow.SAMPLE_INTERVAL_MILLIS, batchWindow::sample));
  }

  /**
   * The thread that accepts the connections of clients and peers, and assigns them to the lanes.
   */
  public EventLoop acceptor() {
    return acceptor.next();
  }

  public List<LaneLoop> loops() {
    return loops;
  }

  @Override
  public void close() {
    helpers.shutdownNow();
    programLoaders.shutdownNow();
    Stream.of(acceptor, laneThreads)
        .map(group -> group.shutdownGracefully(0, 0, SECONDS))
        .toList()
        .forEach(Future::awaitUninterruptibly);
  }
}
