package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.LogSpan;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.ShardCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads again, round and round, all that the latest cut needs: in each step one piece of an image,
 * and two older cuts with their spans for each new one. The cluster no longer has the bytes of a
 * damaged object, so it mends the archive with a new image of each shard that needs that object.
 */
final class ArchiveScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrubber.class);

  /** More than are added meanwhile, so that a round takes less time than its cuts span. */
  private static final int CUTS_FOR_A_NEW_ONE = 2;

  private static final int MAX_CUTS_AT_ONCE = 256;

  /** A store that reads more slowly than cuts are added would otherwise get ever longer steps. */
  private static final int MAX_CUTS_IN_A_STEP = 16 * MAX_CUTS_AT_ONCE;

  private final ArchiveAccess access;
  private final Loop loop;
  private final ScrubRound cuts;
  private final ScrubRound pieces;

  /** The damage by the name of the image that it spoils. It has only images of the latest cut. */
  private final Map<String, String> spoiled = new TreeMap<>();

  private long latestAtLastStep;
  private boolean busy;

  ArchiveScrubber(ArchiveAccess access, Loop loop) {
    this.access = access;
    this.loop = loop;
    cuts = new ScrubRound(loop.random());
    pieces = new ScrubRound(loop.random());
  }

  boolean isSpoiled(ArchivedImage image) {
    return spoiled.containsKey(image.getName());
  }

  /** Why the latest cut cannot be restored, or "". */
  String problem() {
    return spoiled.values().stream()
        .findFirst()
        .map(it -> it + " A new image is being written.")
        .orElse("");
  }

  /** By when all cuts and all pieces had last been read in a whole round, or 0. */
  long checkedWallMillis() {
    return Math.min(cuts.finishedWallMillis(), pieces.finishedWallMillis());
  }

  /** Takes a step, unless the last one is still under way. */
  void step(String url, ArchiveCut latest) {
    var images = latest.getShardsList().stream().map(ShardCut::getImage).toList();
    spoiled.keySet().retainAll(images.stream().map(ArchivedImage::getName).toList());
    if (!busy) {
      long added = latestAtLastStep == 0 ? 1 : Math.max(1, latest.getNumber() - latestAtLastStep);
      latestAtLastStep = latest.getNumber();
      read(url, images, Math.min(MAX_CUTS_IN_A_STEP, CUTS_FOR_A_NEW_ONE * added), 1);
    }
  }

  /** Reads up to this many cuts and pieces, in requests that each hold the store only briefly. */
  private void read(String url, List<ArchivedImage> images, long cutCount, long pieceCount) {
    long first = images.stream().mapToLong(ArchivedImage::getFirstCut).min().orElseThrow();
    long end = latestAtLastStep + 1;
    var someCuts = cuts.next(Math.min(first, end), end, Math.min(cutCount, MAX_CUTS_AT_ONCE));
    long allPieces = images.stream().mapToLong(ArchivedImage::getPieces).sum();
    var somePieces = pieces.next(0, allPieces, pieceCount);
    busy = true;
    access.use(
        url,
        archive -> {
          var check = new Check(archive, images, new TreeMap<>());
          LongStream.range(someCuts.from(), someCuts.to()).forEach(check::cut);
          LongStream.range(somePieces.from(), somePieces.to()).forEach(check::piece);
          return check.found;
        },
        found -> {
          busy = false;
          cuts.onChecked(someCuts, loop.wallMillis());
          pieces.onChecked(somePieces, loop.wallMillis());
          found.forEach(this::note);
          if (cutCount > MAX_CUTS_AT_ONCE && someCuts.to() - someCuts.from() == MAX_CUTS_AT_ONCE) {
            read(url, images, cutCount - MAX_CUTS_AT_ONCE, 0);
          }
        },
        _ -> busy = false);
  }

  private void note(String image, String damage) {
    if (spoiled.putIfAbsent(image, damage) == null) {
      LOG.error(
          "{} The recovery points that need it cannot be restored, so {} is replaced",
          damage,
          image);
    }
  }

  /** One step's reads, which block. */
  private record Check(Archive archive, List<ArchivedImage> images, Map<String, String> found) {
    void cut(long number) {
      var cut = new ArrayList<ShardCut>();
      read(
          images.stream().filter(it -> it.getFirstCut() <= number).toList(),
          () -> cut.addAll(archive.cut(number).getShardsList()));
      for (int shard = 0; shard < cut.size(); shard++) {
        var image = images.get(shard);
        for (var span : cut.get(shard).getSpansList()) {
          if (image.getFirstCut() <= number && !span.getObject().isEmpty()) {
            read(List.of(image), () -> archive.read(span.getObject(), LogSpan.parser()));
          }
        }
      }
    }

    /** The pieces of all images are counted together. */
    void piece(long number) {
      long left = number;
      for (var image : images) {
        if (left >= 0 && left < image.getPieces()) {
          var name = Archive.nameOfPiece(image.getName(), left);
          read(List.of(image), () -> archive.read(name, Piece.parser()));
        }
        left -= image.getPieces();
      }
    }

    private void read(List<ArchivedImage> needing, Runnable read) {
      try {
        read.run();
      } catch (ObjectStore.Damaged e) {
        needing.forEach(image -> found.put(image.getName(), String.valueOf(e.getMessage())));
      }
    }
  }
}
