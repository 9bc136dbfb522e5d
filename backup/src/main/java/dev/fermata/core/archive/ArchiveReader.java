package dev.fermata.core.archive;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.LogSpan;
import dev.fermata.core.schema.Piece;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Reads an archive for a restore or a check. Its feeds may be used on a thread each. */
public final class ArchiveReader {
  /** All shards read the same cuts, at about the same time. */
  private static final int CACHED_CUTS = 256;

  private static final int CUTS_AHEAD = 32;

  private final Archive archive;
  private final Consumer<String> prefetch;
  private final AtomicReferenceArray<ArchiveCut> cuts = new AtomicReferenceArray<>(CACHED_CUTS);

  public ArchiveReader(Archive archive) {
    this(archive, _ -> {});
  }

  /** Tells {@code prefetch} the names of the objects that it will soon read. */
  public ArchiveReader(Archive archive, Consumer<String> prefetch) {
    this.archive = archive;
    this.prefetch = prefetch;
  }

  public PieceFeed feed(int shard) {
    return new PieceFeed(this, shard);
  }

  /**
   * Reads all that a shard needs for any cut that is kept, up to the given one.
   *
   * @throws ObjectStore.Damaged if one of them could not be restored
   */
  public void verify(int shard, ArchiveCut latest) {
    for (var known = latest; ; ) {
      try {
        readAll(shard, known);
        return;
      } catch (ObjectStore.Damaged e) {
        var now = latest(); // The retention goes on meanwhile.
        if (now.getOldest() <= known.getOldest()) {
          throw e;
        }
        known = now;
      }
    }
  }

  /** Reads all that a shard needs for this one cut. */
  public void verifyOnly(int shard, ArchiveCut cut) {
    drain(feed(shard), LoadProgress.getDefaultInstance(), cut);
  }

  private void readAll(int shard, ArchiveCut latest) {
    var follower = feed(shard);
    var progress = LoadProgress.getDefaultInstance();
    var image = ArchivedImage.getDefaultInstance();
    for (long number = latest.getOldest(); number <= latest.getNumber(); number++) {
      follower.readAhead.moveTo(number, latest.getNumber());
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

  /**
   * Visits the commands that all shards logged after one cut, up to the latest.
   *
   * @param known gets those of them that the first cut has all the same, in its tails
   * @return false if the archive lacks a part of that log
   */
  public boolean readLogAfter(
      ArchiveCut from, Consumer<ByteString> known, Consumer<ByteString> later) {
    from.getShardsList()
        .forEach(it -> open(it.getSpansList().getLast()).getTailList().forEach(known));
    boolean isWhole = true;
    long last = latest().getNumber();
    for (long number = from.getNumber() + 1; number <= last; number++) {
      LongStream.rangeClosed(number, Math.min(last, number + CUTS_AHEAD))
          .forEach(this::prefetchCut);
      try {
        for (var part : cut(number).getShardsList()) {
          isWhole &= !part.getRestarted();
          for (var span : part.getSpansList()) {
            open(span).getEntriesList().forEach(it -> it.getCommandsList().forEach(later));
          }
        }
      } catch (ObjectStore.Damaged _) {
        isWhole = false;
      }
    }
    return isWhole;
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

  void prefetchCut(long number) {
    var cut = cuts.get((int) (number % CACHED_CUTS));
    if (cut == null || cut.getNumber() != number) {
      prefetch(Archive.nameOfCut(number));
    }
  }

  void prefetch(String object) {
    prefetch.accept(object);
  }

  LogSpan open(LogSpan span) {
    return span.getObject().isEmpty() ? span : archive.read(span.getObject(), LogSpan.parser());
  }

  Piece piece(ArchivedImage image, long number) {
    return archive.read(Archive.nameOfPiece(image.getName(), number), Piece.parser());
  }
}
