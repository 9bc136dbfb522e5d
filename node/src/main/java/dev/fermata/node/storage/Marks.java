package dev.fermata.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import dev.fermata.node.security.PrivateFolders;
import dev.fermata.replication.schema.Mark;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Records the latest write to each group's log in shared memory, to detect a data folder that was
 * replaced by an old copy. A mark survives the process and any change to the folder, but not a
 * reboot. A missing mark is safe: the replica must then prove to be current in a slower way.
 */
final class Marks {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int MAX_GROUPS = 4096;
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int FILE_BYTES = MAX_GROUPS * SLOT_BYTES;

  private final ByteBuffer slots;
  private final @Nullable Path file;
  private final Path dataFolder;

  private Marks(ByteBuffer slots, @Nullable Path file, Path dataFolder) {
    this.slots = slots;
    this.file = file;
    this.dataFolder = dataFolder;
  }

  static Marks open(Path dataFolder) {
    return open(PrivateFolders.inSharedMemory(), dataFolder);
  }

  /** Goes without marks unless {@code folder} is private, since they prove a disk current. */
  static Marks open(Path folder, Path dataFolder) {
    try {
      PrivateFolders.createOrVerify(folder);
      Path file = folder.resolve(nameFor(Files.readString(BOOT_ID) + dataFolder));
      try (var channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
        // Allocate the memory now: failing to get a mapped page later would kill the process.
        channel.write(
            ByteBuffer.allocate((int) Math.max(0, FILE_BYTES - channel.size())), channel.size());
        var slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        return new Marks(slots, file, dataFolder);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(Marks.class)
          .warn(
              "Cannot keep marks in {} ({}). No data is at risk, but after every restart this node must hear from all the other replicas before it counts.",
              folder,
              e.toString());
      return new Marks(ByteBuffer.allocate(FILE_BYTES), null, dataFolder);
    }
  }

  /**
   * Records which node owns these marks, and deletes obsolete ones: those that the same node left
   * for another folder, and those of folders whose parent no longer exists. Those that another node
   * left for this folder are put aside until it returns.
   */
  void claim(String identity) throws IOException {
    if (file == null) {
      return;
    }
    var owner = readOwner(file);
    if (owner.size() == 2 && !owner.getFirst().equals(identity)) {
      putAside(file, owner);
      // Backwards, since the last slot vouches that no mark of this boot is missing.
      for (int group = MAX_GROUPS - 1; group >= 0; group--) {
        set(group, Mark.getDefaultInstance());
      }
    }
    Files.writeString(
        ownerOf(file), identity + "\n" + dataFolder, CREATE, TRUNCATE_EXISTING, NOFOLLOW_LINKS);
    takeBack(asideFor(file, identity));
    try (var all = Files.newDirectoryStream(file.resolveSibling("."), "*.marks")) {
      for (Path other : all) {
        if (!other.getFileName().equals(file.getFileName()) && isObsolete(other, identity)) {
          Files.deleteIfExists(other);
          Files.deleteIfExists(ownerOf(other));
        }
      }
    }
  }

  private void putAside(Path own, List<String> owner) throws IOException {
    Path aside = asideFor(own, owner.getFirst());
    // A copy with an owner is whole, and the slots may have been cleared since.
    if (Files.notExists(ownerOf(aside))) {
      Files.copy(own, aside, REPLACE_EXISTING);
      Files.writeString(ownerOf(aside), String.join("\n", owner));
    }
  }

  private void takeBack(Path aside) throws IOException {
    if (Files.exists(ownerOf(aside)) && Files.exists(aside)) {
      var earlier = new Marks(ByteBuffer.wrap(Files.readAllBytes(aside)), null, dataFolder);
      for (int group = 0; group < MAX_GROUPS; group++) {
        set(group, requireNonNullElse(earlier.get(group), Mark.getDefaultInstance()));
      }
    }
    Files.deleteIfExists(ownerOf(aside));
    Files.deleteIfExists(aside);
  }

  private static Path asideFor(Path own, String identity) {
    return own.resolveSibling(nameFor(own.getFileName() + identity));
  }

  private static String nameFor(String key) {
    return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)) + ".marks";
  }

  private static boolean isObsolete(Path marks, String identity) {
    var owner = readOwner(marks);
    // The parent is checked, since the folder may be missing only while an old copy replaces it.
    return owner.size() == 2
        && (owner.getFirst().equals(identity)
            || Files.notExists(Path.of(owner.getLast()).resolveSibling(".")));
  }

  /** The identity and the data folder, or fewer lines if they are not known. */
  private static List<String> readOwner(Path marks) {
    try {
      return Files.readAllLines(ownerOf(marks));
    } catch (IOException _) {
      return List.of();
    }
  }

  private static Path ownerOf(Path marks) {
    return marks.resolveSibling(marks.getFileName() + ".owner");
  }

  @Nullable Mark get(int group) {
    long start = group < MAX_GROUPS ? slots.getLong(group * SLOT_BYTES) : 0;
    if (start == 0) {
      return null;
    }
    long serial = slots.getLong(group * SLOT_BYTES + Long.BYTES);
    return Mark.newBuilder().setStart(start).setSerial(serial).build();
  }

  /**
   * Sets the mark. A kill between the stores leaves a new start with a high serial, which is safe.
   */
  void set(int group, Mark mark) {
    if (group < MAX_GROUPS) {
      slots.putLong(group * SLOT_BYTES, mark.getStart());
      VarHandle.storeStoreFence();
      slots.putLong(group * SLOT_BYTES + Long.BYTES, mark.getSerial());
    }
  }
}
