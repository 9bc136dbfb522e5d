package dev.fermata.cli.backup;

import dev.fermata.core.backup.RestoreProgress;
import dev.fermata.core.schema.Piece;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Loads the shards side by side, and the pieces of each in their order. One thread adds them. */
final class PieceLoader {
  /** Enough that the other shards go on while one is slow for a moment. */
  private static final int MAX_QUEUED_PIECES = 2 * Steps.SHARDS_AT_ONCE;

  /** Each piece that is loaded within this time shows that the link has room for another. */
  private static final Duration QUICK = Duration.ofSeconds(2);

  /** A smaller piece shows nothing. */
  private static final int MIN_TELLING_BYTES = 256 << 10;

  private final Steps steps;
  private final LongConsumer progress;
  private final Map<Integer, CompletableFuture<?>> lastOfShard = new HashMap<>();
  private final Semaphore queued = new Semaphore(MAX_QUEUED_PIECES);
  private final Semaphore inFlight = new Semaphore(Steps.PIECES_AT_ONCE);
  private final AtomicLong window = new AtomicLong(Steps.PIECES_AT_ONCE);
  private volatile boolean failed;

  PieceLoader(Steps steps, LongConsumer progress) {
    this.steps = steps;
    this.progress = progress;
  }

  /** Blocks while too many pieces are queued, and throws if an earlier one has failed. */
  void add(Piece piece) {
    queued.acquireUninterruptibly();
    if (failed) {
      finish();
    }
    lastOfShard.put(
        piece.getShard(),
        lastOfShard
            .getOrDefault(piece.getShard(), CompletableFuture.completedFuture(true))
            .thenRunAsync(() -> load(piece), Thread::startVirtualThread)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    failed = true;
                  }
                  queued.release();
                }));
  }

  void finish() {
    lastOfShard.values().forEach(Steps::await);
  }

  private void load(Piece piece) {
    inFlight.acquireUninterruptibly();
    long beganAt = System.nanoTime();
    try {
      var loaded = steps.take(Steps.on(piece.getShard()).setLoad(piece)).getProgress();
      if (piece.getLast()) {
        RestoreProgress.requireAgreement(loaded, piece);
      }
    } finally {
      inFlight.release();
    }
    if (piece.getSerializedSize() >= MIN_TELLING_BYTES
        && System.nanoTime() - beganAt < QUICK.toNanos()
        && window.incrementAndGet() <= Steps.SHARDS_AT_ONCE) {
      inFlight.release();
    }
    progress.accept(piece.getSerializedSize());
  }
}
