package dev.fermata.cli.backup;

import dev.fermata.client.Client;
import dev.fermata.core.backup.PieceSplitter;
import dev.fermata.core.schema.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/** A restore from a backup's file. */
final class FileRestore extends Restore {
  private final Path file;
  private final Manifest manifest;

  FileRestore(Path file, Manifest manifest) {
    this.file = file;
    this.manifest = manifest;
  }

  @Override
  public Manifest manifest() {
    return manifest;
  }

  /** Loads the pieces a few at a time, and at most one of each shard. */
  @Override
  public void load(Client client, boolean lastState, LongConsumer progress) throws IOException {
    requireFormat(client.cluster());
    var steps = new Steps(client);
    var loading = new HashMap<Integer, CompletableFuture<?>>();
    var permits = new Semaphore(Steps.PIECES_AT_ONCE);
    var splitter = new PieceSplitter();
    var read =
        BackupFile.read(
            file,
            whole ->
                splitter
                    .split(whole)
                    .forEach(
                        piece -> {
                          int shard = piece.getShard();
                          Steps.await(
                              loading.getOrDefault(
                                  shard, CompletableFuture.completedFuture(shard)));
                          permits.acquireUninterruptibly();
                          var load = piece.toBuilder().setLastState(lastState && piece.getLast());
                          var step = Steps.begin(() -> steps.take(Steps.on(shard).setLoad(load)));
                          loading.put(shard, step.whenComplete((_, _) -> permits.release()));
                          progress.accept(piece.getSerializedSize());
                        }));
    loading.values().forEach(Steps::await);
    if (!read.equals(manifest)) {
      throw new IOException(file + " was replaced meanwhile. Begin again, with blank nodes.");
    }
  }
}
