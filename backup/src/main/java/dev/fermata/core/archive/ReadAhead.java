package dev.fermata.core.archive;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.LogSpan;
import java.util.List;

/**
 * Names the objects that one shard's feed will soon read. Fetched one after the other, those of a
 * distant store come more slowly than the cluster writes them.
 */
final class ReadAhead {
  /** It names the spans of so many cuts, and twice as many cuts, since a cut names its spans. */
  private static final int CUTS = 16;

  /** The same for the pieces of an image, and for the spans of one cut. */
  private static final int LARGE_OBJECTS = 4;

  private final ArchiveReader reader;
  private final int shard;
  private long nextCut;
  private long nextSpans;

  ReadAhead(ArchiveReader reader, int shard) {
    this.reader = reader;
    this.shard = shard;
  }

  /** The feed comes to this cut, on its way to the last one. */
  void moveTo(long cut, long last) {
    for (nextCut = Math.max(nextCut, cut); nextCut <= Math.min(last, cut + 2 * CUTS); nextCut++) {
      reader.prefetchCut(nextCut);
    }
    for (nextSpans = Math.max(nextSpans, cut);
        nextSpans <= Math.min(last, cut + CUTS);
        nextSpans++) {
      spansOf(nextSpans).stream()
          .map(LogSpan::getObject)
          .filter(it -> !it.isEmpty())
          .limit(LARGE_OBJECTS)
          .forEach(reader::prefetch);
    }
  }

  /** The feed comes to this piece. */
  void moveTo(ArchivedImage image, long piece) {
    long end = Math.min(image.getPieces(), piece + LARGE_OBJECTS + 1);
    for (long next = piece == 0 ? 1 : piece + LARGE_OBJECTS; next < end; next++) {
      reader.prefetch(Archive.nameOfPiece(image.getName(), next));
    }
  }

  private List<LogSpan> spansOf(long number) {
    try {
      var cut = reader.cut(number);
      return shard < cut.getShardsCount() ? cut.getShards(shard).getSpansList() : List.of();
    } catch (ObjectStore.Damaged _) {
      return List.of(); // The feed meets that when it gets there.
    }
  }
}
