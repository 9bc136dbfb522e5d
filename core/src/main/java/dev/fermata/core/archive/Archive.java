package dev.fermata.core.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Position;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one cluster's archive. Each is written once, compressed, and checksummed together
 * with its name. Every method blocks.
 *
 * <p>Invariant: a cut is created only after all that it names, and only as the successor of the
 * latest one. So the cuts form one chain, however many writers there are.
 */
public record Archive(ObjectStore store) {
  /** An object that the archive must have is missing, or is not what was written. */
  public static final class Damaged extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Damaged(String problem) {
      super("The archive is damaged: " + problem + ".");
    }
  }

  /** Names the cluster. */
  private static final String OWNER = "owner";

  private static final String CUTS = "cuts";
  private static final int DELETED_AT_ONCE = 500;
  private static final HexFormat HEX = HexFormat.of();

  public static Position positionOf(ArchiveCut cut) {
    return cut.getManifest().getOrigin().getPosition();
  }

  /** The id of the cluster that writes here, or null if this is no archive. */
  public @Nullable String owner() {
    var owner = find(OWNER, Origin.parser());
    return owner == null ? null : owner.getCluster();
  }

  void requireOwner(String cluster) {
    if (!cluster.equals(owner())) {
      throw new ObjectStore.Unavailable(
          "This cluster's archive is not at that URL. It has been deleted, or is not mounted.",
          null);
    }
  }

  /** Makes the archive a cluster's, if it is nobody's. Returns why it cannot use it, or "". */
  public String claimFor(String cluster) {
    var owner = Origin.newBuilder().setCluster(cluster).build();
    write(OWNER, owner);
    if (!cluster.equals(owner())) {
      return "That is the archive of cluster %s. Name an empty place.".formatted(owner());
    }
    if (write(OWNER, owner)) {
      return "That store ignores conditional writes, so a promotion could not fence this cluster.";
    }
    return latest().getEnd() == ArchiveCut.End.NONE
        ? ""
        : "That archive has ended. Name an empty place.";
  }

  /** The latest cut, or one with the number 0 if there is none yet. */
  public ArchiveCut latest() {
    var names = store.list(CUTS, "", 1);
    return latestFrom(
        names.isEmpty()
            ? ArchiveCut.getDefaultInstance()
            : read(CUTS + "/" + names.getFirst(), ArchiveCut.parser()),
        Integer.MAX_VALUE);
  }

  /** Follows the chain for so many cuts at most. For a few, that is cheaper than a listing. */
  public ArchiveCut latestFrom(ArchiveCut known, int most) {
    var latest = known;
    for (int i = 0; i < most; i++) {
      var next = find(nameOfCut(latest.getNumber() + 1), ArchiveCut.parser());
      if (next == null) {
        break;
      }
      latest = next;
    }
    return latest;
  }

  /** False once the retention has deleted it, and perhaps its successors. */
  public boolean has(ArchiveCut cut) {
    return store.get(nameOfCut(cut.getNumber())) != null;
  }

  public ArchiveCut cut(long number) {
    return read(nameOfCut(number), ArchiveCut.parser());
  }

  /** The cut itself, or the one before if this one only ends the archive. */
  public ArchiveCut restorable(ArchiveCut cut) {
    return cut.getEnd() == ArchiveCut.End.NONE ? cut : cut(cut.getNumber() - 1);
  }

  /** Bisects the cuts that are kept for the last one that passes. Null if the oldest does not. */
  public @Nullable ArchiveCut lastThat(ArchiveCut latest, Predicate<ArchiveCut> passes) {
    ArchiveCut found = null;
    for (long low = latest.getOldest(), high = latest.getNumber(); low <= high; ) {
      var middle = cut((low + high) / 2);
      if (passes.test(middle)) {
        found = middle;
        low = middle.getNumber() + 1;
      } else {
        high = middle.getNumber() - 1;
      }
    }
    return found;
  }

  /** Returns false if its number is taken. */
  public boolean append(ArchiveCut cut) {
    return write(nameOfCut(cut.getNumber()), cut);
  }

  /** Fences the archive for the cluster that takes over, unless it has ended. Returns its end. */
  public ArchiveCut fenceFor(String heir, long wallMillis) {
    var fence = ArchiveCut.newBuilder().setEnd(ArchiveCut.End.FENCED).setHeir(heir);
    return end(fence.setFencedWallMillis(wallMillis).build());
  }

  /**
   * Whether an archive with this end gives that cluster every deed that has left, but for those of
   * waived services.
   *
   * @param neverForced an operator's word that it was not stopped by force
   */
  public static boolean hasAllDeeds(ArchiveCut end, String cluster, boolean neverForced) {
    return end.getHeir().equals(cluster) && (neverForced || CutLease.heldAt(end));
  }

  ArchiveCut stop() {
    return end(ArchiveCut.newBuilder().setEnd(ArchiveCut.End.STOPPED).build());
  }

  private ArchiveCut end(ArchiveCut how) {
    var latest = latest();
    while (latest.getEnd() == ArchiveCut.End.NONE) {
      append(
          latest.toBuilder()
              .setNumber(latest.getNumber() + 1)
              .clearShards()
              .mergeFrom(how)
              .build());
      latest = latestFrom(latest, Integer.MAX_VALUE);
    }
    return latest;
  }

  /** Deletes some of what a shard wrote before an image, and returns whether there may be more. */
  boolean pruneShard(int shard, ArchivedImage kept) {
    var image = kept.getName().substring(folderOfImages(shard).length() + 1);
    boolean moreImages = deleteBefore(folderOfImages(shard), image.split("-", 2)[0]);
    return deleteBefore(folderOfLog(shard), HEX.toHexDigits(kept.getFirstCut())) || moreImages;
  }

  /** The same for the cuts before this one. */
  boolean pruneCuts(long kept) {
    return delete(CUTS, store.list(CUTS, descending(kept), DELETED_AT_ONCE));
  }

  private boolean deleteBefore(String folder, String kept) {
    var names = store.list(folder, "", DELETED_AT_ONCE).stream();
    return delete(folder, names.filter(name -> name.compareTo(kept) < 0).toList());
  }

  private boolean delete(String folder, List<String> names) {
    names.forEach(name -> store.delete(folder + "/" + name));
    return names.size() == DELETED_AT_ONCE;
  }

  /** Names begin with the cut that was being made, so that leftovers are pruned with the rest. */
  static String nameOfSpan(int shard, long cut, long unique) {
    return "%s/%016x-%016x".formatted(folderOfLog(shard), cut, unique);
  }

  static String nameOfImage(int shard, long cut, long unique) {
    return "%s/%016x-%016x".formatted(folderOfImages(shard), cut, unique);
  }

  static String nameOfPiece(String image, long number) {
    return image + "-" + number;
  }

  private static String folderOfLog(int shard) {
    return "log/" + shard;
  }

  private static String folderOfImages(int shard) {
    return "images/" + shard;
  }

  private static String nameOfCut(long number) {
    return CUTS + "/" + descending(number);
  }

  /** A store lists only upwards, so the latest cut has the lowest name. */
  private static String descending(long number) {
    return HEX.toHexDigits(~number);
  }

  /** Returns false if the name is taken. */
  boolean write(String name, MessageLite message) {
    var compressor = new LZ4CompressorWithLength(LZ4Factory.fastestInstance().fastCompressor());
    var packed = compressor.compress(message.toByteArray());
    var object = ByteBuffer.allocate(packed.length + Integer.BYTES).put(packed);
    return store.create(name, object.putInt(checksum(name, packed, packed.length)).array());
  }

  <T> T read(String name, Parser<T> parser) {
    T found = find(name, parser);
    if (found == null) {
      throw new Damaged(name + " is missing");
    }
    return found;
  }

  private <T> @Nullable T find(String name, Parser<T> parser) {
    var object = store.get(name);
    if (object == null) {
      return null;
    }
    int length = object.length - Integer.BYTES;
    if (length < 0 || ByteBuffer.wrap(object).getInt(length) != checksum(name, object, length)) {
      throw new Damaged(name + " fails its checksum, unless it is encrypted and needs its key");
    }
    var unpacker = new LZ4DecompressorWithLength(LZ4Factory.fastestInstance().safeDecompressor());
    return Stored.parse(parser, unpacker.decompress(object, 0, length));
  }

  static int checksum(String name, byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(UTF_8));
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
