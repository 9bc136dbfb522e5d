package dev.fermata.cli.backup;

import static dev.fermata.cli.backup.Steps.on;

import dev.fermata.client.Client;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Fetch;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * One attempt at a backup. It opens an image of every shard, gets a position, seals each image at
 * that position, and then fetches the images in pieces.
 */
public final class Backup {
  /** A shard was split in the moment of the cut. */
  static final class Resharded extends IllegalStateException {
    Resharded() {
      super("The cluster was resharded just then.");
    }
  }

  /** A node drops an image that nobody has asked for in a minute. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  private final Steps steps;
  private final LongConsumer progress;
  private final int shards;
  private final Map<Integer, BackupResponse> images = new ConcurrentHashMap<>();
  private final Set<Integer> copied = ConcurrentHashMap.newKeySet();
  private final Semaphore permits = new Semaphore(Steps.PIECES_AT_ONCE, true);
  private volatile boolean failed;

  private Backup(Client client, LongConsumer progress) {
    this.steps = new Steps(client);
    this.progress = progress;
    this.shards = describe().getShards();
  }

  /** Takes a backup. {@code progress} gets the size of each piece, from any thread. */
  public static Manifest take(Client client, Path file, LongConsumer progress) throws IOException {
    try (var writer = new BackupFile.Writer(file)) {
      return new Backup(client, progress).writeTo(writer);
    }
  }

  private Manifest writeTo(BackupFile.Writer writer) throws IOException {
    var keeper = Thread.startVirtualThread(this::keepImagesAlive);
    try {
      var manifest = cut();
      writer.add(manifest);
      onEveryShard(shard -> copy(shard, writer));
      writer.finish();
      return manifest;
    } finally {
      keeper.interrupt();
      release();
    }
  }

  /**
   * Asks for each image that is still needed, until it is interrupted. Failures are ignored, since
   * the image's next fetch reports any that matters.
   */
  private void keepImagesAlive() {
    try {
      while (true) {
        Thread.sleep(KEEP_ALIVE_INTERVAL);
        for (int shard : images.keySet()) {
          if (!copied.contains(shard)) {
            var fetch = Fetch.newBuilder().setImage(imageOf(shard)).setNumber(-1);
            var _ = Steps.begin(() -> steps.take(atImage(shard).setFetch(fetch)));
          }
        }
      }
    } catch (InterruptedException _) {
      // The backup has ended.
    }
  }

  private Manifest cut() {
    long number = ThreadLocalRandom.current().nextLong();
    onEveryShard(shard -> open(shard, number));
    var manifest = describe();
    if (manifest.getShards() != shards) {
      throw new Resharded();
    }
    var seal = Seal.newBuilder().setPosition(manifest.getOrigin().getPosition()).build();
    onEveryShard(shard -> steps.take(on(shard).setSeal(seal.toBuilder().setImage(imageOf(shard)))));
    var later = describe();
    // After a deploy, one shard's tail could start a workflow whose program the backup lacks.
    if (later.getDeployedIn() != manifest.getDeployedIn()) {
      throw new IllegalStateException("A program was deployed just then. Take the backup again.");
    }
    // During an upgrade, some shards are ahead of the cluster.
    var formats = images.values().stream().mapToInt(BackupResponse::getFormat);
    return manifest.toBuilder().setFormat(formats.reduce(later.getFormat(), Math::max)).build();
  }

  private Manifest describe() {
    return steps.take(BackupRequest.newBuilder().setDescribe(true)).getManifest();
  }

  private BackupResponse open(int shard, long number) {
    var opened = steps.take(on(shard).setOpen(number));
    images.put(shard, opened);
    return opened;
  }

  private Piece copy(int shard, BackupFile.Writer writer) {
    var piece = Piece.getDefaultInstance();
    for (long number = 0; !piece.getLast() && !failed; number++) {
      var fetch = Fetch.newBuilder().setImage(imageOf(shard)).setNumber(number);
      permits.acquireUninterruptibly();
      try {
        piece = steps.take(atImage(shard).setFetch(fetch)).getPiece();
        writer.add(piece);
        progress.accept(piece.getSerializedSize());
      } finally {
        permits.release();
      }
    }
    copied.add(shard);
    return piece;
  }

  /** Releases the images. Failures are ignored, since a shard releases an idle image by itself. */
  private void release() {
    images.keySet().stream()
        .map(shard -> Steps.begin(() -> steps.take(atImage(shard).setClose(imageOf(shard)))))
        .toList()
        .forEach(closing -> closing.exceptionally(_ -> BackupResponse.getDefaultInstance()).join());
  }

  private long imageOf(int shard) {
    return Objects.requireNonNull(images.get(shard)).getImage();
  }

  private BackupRequest.Builder atImage(int shard) {
    return on(shard).setNode(Objects.requireNonNull(images.get(shard)).getNode());
  }

  private void onEveryShard(IntFunction<?> work) {
    Steps.await(
        CompletableFuture.allOf(
            IntStream.range(0, shards)
                .mapToObj(shard -> Steps.begin(() -> work.apply(shard)).whenComplete(this::ended))
                .toArray(CompletableFuture[]::new)));
  }

  private void ended(Object result, Throwable failure) {
    if (failure != null) {
      failed = true;
    }
  }
}
