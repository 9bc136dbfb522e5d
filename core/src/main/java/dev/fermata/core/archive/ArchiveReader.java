package dev.fermata.core.archive;

import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.LogSpan;
import dev.fermata.core.schema.Piece;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Reads an archive for a restore or a check. Its feeds may be used on a thread each. */
public final class ArchiveReader {
  /** All shards read the same cuts, at about the same time. */
  private static final int CACHED_CUTS = 64;

  private final Archive archive;
  private final AtomicReferenceArray<ArchiveCut> cuts = new AtomicReferenceArray<>(CACHED_CUTS);

  public ArchiveReader(Archive archive) {
    this.archive = archive;
  }

  public PieceFeed feed(int shard) {
    return new PieceFeed(this, shard);
  }

  /**
   * Reads all that a shard needs for any cut that is kept, up to the given one.
   *
   * @throws Archive.Damaged if one of them could not be restored
   */
  public void verify(int shard, ArchiveCut latest) {
    for (var known = latest; ; ) {
      try {
        readAll(shard, known);
        return;
      } catch (Archive.Damaged e) {
        var now = latest(); // The retention goes on meanwhile.
        if (now.getOldest() <= known.getOldest()) {
          throw e;
        }
        known = now;
      }
    }
  }

  private void readAll(int shard, ArchiveCut latest) {
    var follower = feed(shard);
    var progress = LoadProgress.getDefaultInstance();
    var image = ArchivedImage.getDefaultInstance();
    for (long number = latest.getOldest(); number <= latest.getNumber(); number++) {
      var cut = cut(number);
      if (shard < cut.getShardsCount()) {
        if (progress.getPieces() > 0 && !image.equals(cut.getShards(shard).getImage())) {
          drain(feed(shard), LoadProgress.getDefaultInstance(), cut);
        }
        image = cut.getShards(shard).getImage();
        progress = drain(follower, progress, cut);
      }
    }
  }

  private static LoadProgress drain(PieceFeed feed, LoadProgress from, ArchiveCut goal) {
    var progress = from.toBuilder();
    for (Piece piece; (piece = feed.nextOrDamage(progress.build(), goal, null)) != null; ) {
      progress.setPieces(piece.getNumber() + 1).setBookmark(piece.getBookmark());
    }
    return progress.build();
  }

  ArchiveCut latest() {
    return archive.restorable(archive.latest());
  }

  ArchiveCut cut(long number) {
    int slot = (int) (number % CACHED_CUTS);
    var cut = cuts.get(slot);
    if (cut == null || cut.getNumber() != number) {
      cut = archive.cut(number);
      cuts.set(slot, cut);
    }
    return cut;
  }

  LogSpan open(LogSpan span) {
    return span.getObject().isEmpty() ? span : archive.read(span.getObject(), LogSpan.parser());
  }

  Piece piece(ArchivedImage image, long number) {
    return archive.read(Archive.nameOfPiece(image.getName(), number), Piece.parser());
  }
}
