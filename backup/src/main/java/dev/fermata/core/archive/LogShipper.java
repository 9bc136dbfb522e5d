package dev.fermata.core.archive;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.LogSpan;
import dev.fermata.core.schema.OpenCut;
import dev.fermata.core.schema.ShardCut;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a shard's part of each cut into one archive: its log since the cut before, and now and then
 * an image. It keeps nothing that the next leader needs, since the replicas keep their logs until a
 * cut has them.
 *
 * <p>Invariant: a part's image and the spans of the cuts since then lead to its index without a
 * gap. Where the log cannot continue the archive, a new image does.
 */
final class LogShipper {
  private static final Logger LOG = LoggerFactory.getLogger(LogShipper.class);
  private static final int SPAN_BYTES = 2 << 20;

  /** A smaller span goes inside its cut, so that a quiet cluster writes one object for each. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  /** Fetching a cut takes a restore about as long as replaying this much. */
  private static final int BYTES_OF_A_CUT = 32 << 10;

  /** An image is replaced once replaying costs more than this, and than loading it twice. */
  private static final long MIN_REPLAY_BYTES = 256 << 20;

  final String url;
  private final int shard;
  private final ArchiveLeader.Host host;
  private final Log<?, ?> log;
  private final ArchiveAccess access;
  private final Loop loop;
  private @Nullable ImageUpload upload;

  /** What earlier tries at the present cut have shipped. */
  private @Nullable Shipment shipment;

  /** The cut whose predecessor the log cannot continue, if any. */
  private long brokenCut;

  private boolean busy;

  LogShipper(
      String url,
      int shard,
      ArchiveLeader.Host host,
      Log<?, ?> log,
      ArchiveAccess access,
      Loop loop) {
    this.url = url;
    this.shard = shard;
    this.host = host;
    this.log = log;
    this.access = access;
    this.loop = loop;
  }

  /** The index above which the log is needed. It includes the entry that the checksum is of. */
  long needsAbove(OpenCut cut) {
    long previous = cut.getPrevious().getIndex() - 1;
    return upload == null ? previous : Math.min(previous, upload.index() - 1);
  }

  /** Begins an image if one is due. Call it between two entries of the log. */
  void prepare(OpenCut cut, int format) {
    var image = cut.getPrevious().getImage();
    var fresh = upload == null ? null : upload.image();
    if (upload != null && (upload.isCancelled() || (fresh != null && isSuperseded(fresh, image)))) {
      upload = null;
    }
    boolean due =
        !continues(cut)
            || cut.getReplaceImage()
            || isOutsideTheRetention(image, cut)
            || cut.getPrevious().getReplayBytes()
                > Math.max(MIN_REPLAY_BYTES, 2 * image.getBytes());
    if (due && upload == null && imageFromSplit(cut) == null) {
      var next =
          ArchivedImage.newBuilder()
              .setName(Archive.nameOfImage(shard, cut.getNumber(), loop.random().nextLong()))
              .setIndex(log.appliedIndex())
              .setFirstCut(cut.getNumber())
              .setFormat(format)
              .setWallMillis(cut.getWallMillis());
      upload = new ImageUpload(access, loop, url, host.freeze(), next);
    }
  }

  /** An image that a wrong clock has dated far ahead would otherwise never grow old. */
  private static boolean isOutsideTheRetention(ArchivedImage image, OpenCut cut) {
    long retentionMillis = cut.getWallMillis() - cut.getKeepFromWallMillis();
    return Math.abs(cut.getWallMillis() - image.getWallMillis()) > retentionMillis;
  }

  /** The image that its parent has left for a new shard, unless the log does not continue it. */
  private @Nullable ArchivedImage imageFromSplit(OpenCut cut) {
    var first = host.mark().getFirstImage();
    return first.hasImage()
            && first.getSettingsSince() == cut.getMark().getSettingsSince()
            && !cut.hasPrevious()
            && cut.getNumber() != brokenCut
        ? first.getImage().toBuilder().setFirstCut(cut.getNumber()).build()
        : null;
  }

  /** Retention deletes by these numbers, so they must not fall from one cut's image to the next. */
  private static boolean isSuperseded(ArchivedImage fresh, ArchivedImage inUse) {
    return fresh.getFirstCut() <= inUse.getFirstCut();
  }

  /** Ships the log up to an index, and a tail. */
  void ship(
      OpenCut cut,
      long index,
      List<ByteString> tail,
      Consumer<ShardCut> then,
      Consumer<String> failed) {
    var fresh =
        upload == null ? imageFromSplit(cut) : upload.index() > index ? null : upload.image();
    if (fresh != null && isSuperseded(fresh, cut.getPrevious().getImage())) {
      fresh = null;
    }
    var from = cut.getPrevious().toBuilder().setRestarted(!continues(cut));
    if (fresh != null) {
      from.setImage(fresh).clearReplayBytes();
    }
    if (!continues(cut) && fresh != null) {
      from.setIndex(fresh.getIndex()).getImageBuilder().setFirstCut(cut.getNumber());
    } else if (!continues(cut)) {
      failed.accept(upload == null ? "it needs an image" : upload.progress());
      return;
    }
    if (busy) {
      failed.accept("it is still writing for an earlier try");
      return;
    }
    if (shipment == null || !shipment.serves(cut, from.getIndex(), index)) {
      shipment = new Shipment(cut, from.getIndex());
    }
    busy = true;
    shipment.run(
        from.setIndex(index),
        tail,
        part -> {
          busy = false;
          then.accept(part);
        },
        why -> {
          busy = false;
          failed.accept(why);
        });
  }

  void close() {
    if (upload != null) {
      upload.cancel();
    }
  }

  /**
   * After an upgrade that took a stop, the same commands may lead an old image to another state.
   */
  private boolean continues(OpenCut cut) {
    return cut.hasPrevious()
        && cut.getNumber() != brokenCut
        && cut.getPrevious().getImage().getFormat() >= Formats.OLDEST;
  }

  /** The spans of one cut. A try that fails leaves them for the next. */
  private final class Shipment {
    private final OpenCut cut;
    private final long start;
    private final List<LogSpan> spans = new ArrayList<>();
    private long shipped;
    private long bytes;
    private ShardCut.Builder part = ShardCut.newBuilder();
    private List<ByteString> tail = List.of();
    private Consumer<ShardCut> then = _ -> {};
    private Consumer<String> failed = _ -> {};

    Shipment(OpenCut cut, long start) {
      this.cut = cut;
      this.start = start;
      this.shipped = start;
    }

    boolean serves(OpenCut other, long from, long to) {
      return cut.getNumber() == other.getNumber() && start == from && shipped <= to;
    }

    void run(
        ShardCut.Builder part,
        List<ByteString> tail,
        Consumer<ShardCut> then,
        Consumer<String> failed) {
      this.part = part;
      this.tail = tail;
      this.then = then;
      this.failed = failed;
      if (start > part.getIndex()) {
        giveUp("its log ends before the archive's");
        return;
      }
      // A disk that was wrongly trusted can have given the shard another history.
      read(
          start - 1,
          start,
          entries -> {
            if (continues(cut) && checksumOf(entries) != part.getChecksum()) {
              giveUp("its log differs from the archive's");
            } else {
              read(part.getIndex() - 1, part.getIndex(), this::begin);
            }
          });
    }

    private void begin(List<List<ByteString>> lastEntry) {
      part.setChecksum(checksumOf(lastEntry));
      fill(LogSpan.newBuilder().setAfter(shipped), 0);
    }

    private void fill(LogSpan.Builder span, long size) {
      long end = span.getAfter() + span.getEntriesCount();
      if (end == part.getIndex()) {
        write(span.addAllTail(tail).build(), true);
      } else if (size >= SPAN_BYTES) {
        write(span.build(), false);
      } else {
        read(end, part.getIndex(), entries -> fill(span, size + add(span, entries)));
      }
    }

    private void write(LogSpan span, boolean last) {
      if (last && span.getSerializedSize() <= MAX_INLINE_BYTES) {
        finish(List.of(span));
        return;
      }
      var name = Archive.nameOfSpan(shard, cut.getNumber(), loop.random().nextLong());
      access.use(
          url,
          archive -> archive.write(name, span),
          _ -> {
            spans.add(LogSpan.newBuilder().setObject(name).build());
            shipped += span.getEntriesCount();
            bytes += span.getSerializedSize();
            if (last) {
              finish(List.of());
            } else {
              fill(LogSpan.newBuilder().setAfter(shipped), 0);
            }
          },
          failed);
    }

    private void finish(List<LogSpan> inline) {
      tail = List.of();
      part.setReplayBytes(part.getReplayBytes() + bytes + BYTES_OF_A_CUT);
      then.accept(part.addAllSpans(spans).addAllSpans(inline).build());
    }

    private void read(long after, long upTo, Consumer<List<List<ByteString>>> reader) {
      log.readApplied(
          after,
          upTo,
          access.whileOpen(
              entries -> {
                if (entries.isEmpty()) {
                  giveUp("its log no longer has entry " + (after + 1));
                } else {
                  reader.accept(entries);
                }
              }));
    }

    private void giveUp(String why) {
      LOG.warn("Shard {} needs a new image in the archive, since {}", shard, why);
      if (!continues(cut) || (upload != null && upload.index() < shipped)) {
        close();
      }
      brokenCut = cut.getNumber();
      shipment = null;
      failed.accept(why);
    }
  }

  private static long add(LogSpan.Builder span, List<List<ByteString>> entries) {
    long bytes = 0;
    for (var commands : entries) {
      var entry = LogSpan.Entry.newBuilder().addAllCommands(commands).build();
      span.addEntries(entry);
      bytes += entry.getSerializedSize();
    }
    return bytes;
  }

  private static int checksumOf(List<List<ByteString>> entry) {
    var checksum = new CRC32C();
    entry.getFirst().forEach(command -> checksum.update(command.asReadOnlyByteBuffer()));
    return (int) checksum.getValue();
  }
}
