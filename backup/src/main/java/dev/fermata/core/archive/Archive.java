package dev.fermata.core.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.ObjectStore;
import dev.fermata.core.port.ObjectStore.Damaged;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Position;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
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

  /** Names the cluster. */
  private static final String OWNER = "owner";

  /** The same again, since a cluster that finds no owner stops. */
  private static final String SPARE_OWNER = "owner.spare";

  /** A promotion creates this first. While it is there, no node gets an {@link ArchiveLease}. */
  private static final String FENCE = "fence";

  private static final String CUTS = "cuts";

  /** Its objects are named like cuts. Each says that the cuts before that one are given up. */
  private static final String OLDEST = "oldest";

  /** Each listing of a folder reads all of its names, so there must be few. */
  private static final int DELETED_AT_ONCE = 10_000;

  /** A search for a sound cut gives up after so many damaged ones. */
  private static final int MAX_DAMAGED_IN_A_ROW = 64;

  private static final HexFormat HEX = HexFormat.of();

  static Damaged damage(String problem) {
    return new Damaged("The archive is damaged: " + problem + ".");
  }

  public static Position positionOf(ArchiveCut cut) {
    return cut.getManifest().getOrigin().getPosition();
  }

  /** The id of the cluster that writes here, or null if this is no archive. */
  public @Nullable String owner() {
    try {
      var owner = ownerIn(OWNER);
      return owner == null ? ownerIn(SPARE_OWNER) : owner;
    } catch (Damaged e) {
      if (store.stat(SPARE_OWNER) == null) {
        throw e;
      }
      return ownerIn(SPARE_OWNER);
    }
  }

  private @Nullable String ownerIn(String name) {
    var owner = find(name, Origin.parser());
    return owner == null ? null : owner.getCluster();
  }

  void keepASpareOwner() {
    var owner = store.stat(SPARE_OWNER) == null ? ownerIn(OWNER) : null;
    if (owner != null) {
      write(SPARE_OWNER, Origin.newBuilder().setCluster(owner).build());
    }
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
    return !isFenced() && latest().getEnd() == ArchiveCut.End.NONE
        ? ""
        : "That archive has ended. Name an empty place.";
  }

  /** See {@link ObjectStore.Stat#identity}. */
  String identity() {
    return Objects.requireNonNullElseGet(store.stat(OWNER), () -> stat(SPARE_OWNER)).identity();
  }

  /** When a cut was written, by the store's clock. */
  long writtenAtMillis(long cut) {
    return stat(nameOfCut(cut)).writtenAtMillis();
  }

  long fencedAtMillis() {
    return stat(FENCE).writtenAtMillis();
  }

  private ObjectStore.Stat stat(String name) {
    var stat = store.stat(name);
    if (stat == null) {
      throw damage(name + " is missing");
    }
    return stat;
  }

  /**
   * A cut that was the latest at some moment of this call, or one with the number 0 if there is
   * none yet. For one that is damaged, it is the last sound one under that number, and without
   * shards.
   */
  public ArchiveCut latest() {
    return orStandIn(lastFrom(highestIn(CUTS), Integer.MAX_VALUE));
  }

  private long highestIn(String folder) {
    var names = store.list(folder, "f", 1); // A stray file, such as .DS_Store, has no number.
    return names.isEmpty() ? 0 : numberOf(names.getFirst());
  }

  /** Records the oldest cut that is kept, while no new cut can be written to name it. */
  void giveUpBefore(long oldest) {
    if (highestIn(OLDEST) < oldest) {
      write(OLDEST + "/" + descending(oldest), ArchiveCut.newBuilder().setOldest(oldest).build());
      var _ = deleteNumbersBelow(OLDEST, oldest);
    }
  }

  /** The cut, with the oldest one raised by what has been given up since it was written. */
  ArchiveCut withOldestKept(ArchiveCut cut) {
    long oldest = Math.min(highestIn(OLDEST), cut.getNumber());
    return oldest > cut.getOldest() ? cut.toBuilder().setOldest(oldest).build() : cut;
  }

  /** The same without a listing, given the number of a recent cut. */
  ArchiveCut latestNear(long number) {
    return has(number) ? orStandIn(lastFrom(number, Integer.MAX_VALUE)) : latest();
  }

  /** Follows the chain for so many cuts at most. */
  public ArchiveCut latestFrom(ArchiveCut known, int most) {
    long last = lastFrom(known.getNumber(), most);
    return last == known.getNumber() ? known : orStandIn(last);
  }

  /**
   * An exponential search, which ends however fast the cuts come. It takes two misses for the end,
   * so that one lost cut hides no later one.
   */
  private long lastFrom(long known, int most) {
    long found = known;
    for (long step = 1, misses = 0; step <= most && misses < 2; step *= 2) {
      if (has(known + step)) {
        found = known + step;
        misses = 0;
      } else {
        misses++;
      }
    }
    for (long missing = known + Math.min(most + 1L, 2 * (found - known)); missing - found > 1; ) {
      long middle = (found + missing) / 2;
      if (has(middle)) {
        found = middle;
      } else {
        missing = middle;
      }
    }
    return found;
  }

  private ArchiveCut orStandIn(long number) {
    var sound = number == 0 ? ArchiveCut.getDefaultInstance() : withOldestKept(soundUpTo(number));
    return sound.getNumber() == number
        ? sound
        : sound.toBuilder().setNumber(number).clearShards().build();
  }

  private ArchiveCut soundUpTo(long number) {
    try {
      return cut(number);
    } catch (Damaged e) {
      for (long earlier = number - 1;
          earlier > Math.max(0, number - MAX_DAMAGED_IN_A_ROW);
          earlier--) {
        var cut = soundCut(earlier);
        if (cut != null) {
          return cut;
        }
      }
      throw e;
    }
  }

  private @Nullable ArchiveCut soundCut(long number) {
    try {
      return cut(number);
    } catch (Damaged _) {
      return null;
    }
  }

  /** False once the retention has deleted it, and perhaps its successors. */
  public boolean has(ArchiveCut cut) {
    return has(cut.getNumber());
  }

  private boolean has(long cut) {
    return cut > 0 && store.stat(nameOfCut(cut)) != null;
  }

  public ArchiveCut cut(long number) {
    return read(nameOfCut(number), ArchiveCut.parser());
  }

  /** The cut itself, or the last sound one before it if it only ends the archive, or is damaged. */
  public ArchiveCut restorable(ArchiveCut cut) {
    return cut.getShardsCount() > 0 || !cut.hasManifest()
        ? cut
        : withOldestKept(soundUpTo(cut.getNumber() - 1));
  }

  /** Bisects the sound cuts that are kept for the last one that passes. Null if none does. */
  public @Nullable ArchiveCut lastThat(ArchiveCut latest, Predicate<ArchiveCut> passes) {
    ArchiveCut found = null;
    for (long low = latest.getOldest(), high = latest.getNumber(); low <= high; ) {
      long middle = (low + high) / 2;
      var cut = middle == low ? soundCut(middle) : soundUpTo(middle);
      if (cut == null || cut.getNumber() < low) {
        low = middle + 1;
      } else if (passes.test(cut)) {
        found = cut;
        low = middle + 1;
      } else {
        high = cut.getNumber() - 1;
      }
    }
    return found;
  }

  /** Returns false if its number is taken. */
  public boolean append(ArchiveCut cut) {
    return write(nameOfCut(cut.getNumber()), cut);
  }

  /** Whether a promotion has begun. The node that asks need not be able to read what it wrote. */
  boolean isFenced() {
    return store.stat(FENCE) != null;
  }

  /** A cluster that sees this comes to rest, and adds one more cut, which is complete. */
  public void beginFence(String heir) {
    write(FENCE, Origin.newBuilder().setCluster(heir).build());
  }

  /**
   * Fences the archive for the cluster that takes over, unless it has ended. Returns its end. A
   * cluster that is nearer to the store would win every race for the next cut, but stops at the
   * fence.
   */
  public ArchiveCut fenceFor(String heir, long wallMillis) {
    beginFence(heir);
    var fence = ArchiveCut.newBuilder().setEnd(ArchiveCut.End.FENCED).setHeir(heir);
    return end(fence.setFencedWallMillis(wallMillis).build());
  }

  /** Records that the cluster goes on without it, unless a promotion was first. Returns which. */
  ArchiveCut.End stop() {
    return isFenced()
        ? ArchiveCut.End.FENCED
        : end(ArchiveCut.newBuilder().setEnd(ArchiveCut.End.STOPPED).build()).getEnd();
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
    return deleteNumbersBelow(CUTS, kept);
  }

  private boolean deleteNumbersBelow(String folder, long kept) {
    return delete(folder, descending(kept), name -> numberOf(name) > 0 && numberOf(name) < kept);
  }

  private boolean deleteBefore(String folder, String kept) {
    return delete(folder, "", name -> name.compareTo(kept) < 0);
  }

  /** A listing only proposes names. Each is judged here, since stores differ in what they list. */
  private boolean delete(String folder, String after, Predicate<String> isUnneeded) {
    var names = store.list(folder, after, DELETED_AT_ONCE).stream().filter(isUnneeded).toList();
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

  static String nameOfCut(long number) {
    return CUTS + "/" + descending(number);
  }

  /** A store lists only upwards, so the latest cut has the lowest name. */
  private static String descending(long number) {
    return HEX.toHexDigits(~number);
  }

  /** The number of the cut with this name, or 0 if no cut has such a name. */
  private static long numberOf(String name) {
    return name.matches("f[0-9a-f]{15}") ? ~HexFormat.fromHexDigitsToLong(name) : 0;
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
      throw damage(name + " is missing");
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
      throw damage(name + " fails its checksum, unless it is encrypted and needs its key");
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
