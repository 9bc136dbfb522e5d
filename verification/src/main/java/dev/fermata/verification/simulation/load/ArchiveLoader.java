package dev.fermata.verification.simulation.load;

import dev.fermata.core.archive.Archive;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.archive.PieceFeed;
import dev.fermata.core.archive.Promotion;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.BackupRequest;
import dev.fermata.core.schema.BackupResponse;
import dev.fermata.core.schema.Piece;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads an archive into a cluster in virtual time, by the steps of {@code fermata restore}. */
public record ArchiveLoader(
    Archive archive, BiConsumer<BackupRequest, Consumer<BackupResponse>> steps) {
  /** Brings a standby to a cut. */
  public void follow(ArchiveCut goal, Runnable done) {
    load(goal, null, done);
  }

  /** Fences the archive, and lets the cluster serve from its last cut. */
  public void promote(long wallMillis, boolean neverForced, Runnable done) {
    var promotion =
        Promotion.fence(archive, "standby", wallMillis, new Promotion.Word(neverForced, false));
    restore(promotion.last(), Promotion.CLOSING, done);
  }

  public void restore(ArchiveCut goal, Piece closing, Runnable done) {
    var finish = BackupRequest.newBuilder().setFinish(goal.getManifest()).build();
    load(goal, closing, () -> steps.accept(finish, _ -> done.run()));
  }

  private void load(ArchiveCut goal, @Nullable Piece closing, Runnable done) {
    var reader = new ArchiveReader(archive);
    int[] left = {goal.getShardsCount()};
    Runnable shardDone =
        () -> {
          if (--left[0] == 0) {
            done.run();
          }
        };
    steps.accept(
        BackupRequest.newBuilder().setGrow(goal.getShardsCount()).build(),
        _ -> {
          for (int shard = 0; shard < goal.getShardsCount(); shard++) {
            var feed = reader.feed(shard);
            send(feed, feed.probe(), goal, closing, shardDone);
          }
        });
  }

  private void send(
      PieceFeed feed,
      @Nullable Piece piece,
      ArchiveCut goal,
      @Nullable Piece closing,
      Runnable done) {
    if (piece == null) {
      done.run();
    } else {
      steps.accept(
          BackupRequest.newBuilder().setShard(piece.getShard()).setLoad(piece).build(),
          it -> send(feed, feed.next(it.getProgress(), goal, closing), goal, closing, done));
    }
  }
}
