package dev.fermata.node.objects;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fermata.core.port.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Objects as private files under a folder, which several machines may have mounted. A file gets its
 * name only once it is whole and synced.
 *
 * <p>The folder itself is never created. If it is missing, as when its volume is not mounted, the
 * store is unavailable and not empty.
 */
final class FolderStore implements ObjectStore {
  /** Begins the names of the files that are no objects. */
  private static final String HIDDEN = "_";

  private static final String OWNER = "unix:uid";

  /** A file lock belongs to the process, so its threads take turns at each lock's file first. */
  private static final Map<Path, Object> TURNS = new ConcurrentHashMap<>();

  private interface Access<T> {
    T run() throws IOException;
  }

  private interface Publisher {
    void publish(Path draft) throws IOException;
  }

  private final Path root;

  FolderStore(Path root) {
    this.root = root.normalize();
  }

  @Override
  public byte @Nullable [] get(String name) {
    return unlessMissing(() -> Files.readAllBytes(fileOf(name))).orElse(null);
  }

  /**
   * No copy keeps a file's inode and the time of its last change, and every mount shows the same.
   */
  @Override
  public @Nullable Stat stat(String name) {
    var file = fileOf(name);
    return unlessMissing(
            () -> {
              // NFS remembers for a minute that a name was missing, unless its folder is opened.
              try (var _ = Files.newDirectoryStream(folderOf(file))) {
                var facts = Files.readAttributes(file, "unix:ino,ctime");
                return new Stat(
                    Files.getLastModifiedTime(file).toMillis(),
                    facts.get("ino") + " " + facts.get("ctime"));
              }
            })
        .orElse(null);
  }

  @Override
  public boolean create(String name, byte[] content) {
    var file = fileOf(name);
    try {
      write(file, content, draft -> Files.createLink(file, draft));
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } catch (IOException e) {
      throw unavailable(e);
    }
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    var file = fileOf(name);
    // Each object has its own lock, since all replicas of all nodes may write at the same moment.
    var lock =
        unlessMissing(file::toRealPath)
            .map(real -> real.resolveSibling(HIDDEN + real.getFileName() + ".lock"))
            .orElse(null);
    if (lock == null) {
      return false;
    }
    synchronized (TURNS.computeIfAbsent(lock, _ -> new Object())) {
      try (var channel = FileChannel.open(lock, CREATE, WRITE);
          var _ = channel.lock()) {
        if (!Arrays.equals(get(name), expected)) {
          return false;
        }
        write(file, content, draft -> Files.move(draft, file, ATOMIC_MOVE));
        return true;
      } catch (IOException e) {
        throw unavailable(e);
      }
    }
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    var path = fileOf(folder);
    return unlessMissing(
            () -> {
              var first = new FirstNames(after, limit);
              try (var files = Files.newDirectoryStream(path)) {
                for (var file : files) {
                  var name = String.valueOf(file.getFileName());
                  if (!name.startsWith(HIDDEN) && first.wants(name) && !Files.isDirectory(file)) {
                    first.add(name);
                  }
                }
              }
              return first.toList();
            })
        .orElse(List.of());
  }

  @Override
  public void delete(String name) {
    var file = fileOf(name);
    var _ =
        unlessMissing(
            () -> {
              Files.delete(file);
              sync(folderOf(file));
              return true;
            });
  }

  private void write(Path file, byte[] content, Publisher publisher) throws IOException {
    var folder = folderOf(file);
    createFolder(folder);
    var draft = Files.createTempFile(folder, HIDDEN, ".part");
    try {
      giveToOwnerOf(folder, draft);
      sync(Files.write(draft, content));
      publisher.publish(draft);
    } finally {
      Files.deleteIfExists(draft);
      sync(folder); // Also for the loser of a race, who may rely on the winner's file.
    }
  }

  /** The nodes' user could not read a private file that a command has written as root. */
  private static void giveToOwnerOf(Path folder, Path file) throws IOException {
    if (Files.getAttribute(file, OWNER).equals(0) && !Files.getAttribute(folder, OWNER).equals(0)) {
      Files.setAttribute(file, OWNER, Files.getAttribute(folder, OWNER), LinkOption.NOFOLLOW_LINKS);
    }
  }

  private void createFolder(Path folder) throws IOException {
    if (folder.equals(root) || Files.isDirectory(folder)) {
      return;
    }
    createFolder(folderOf(folder));
    try {
      Files.createDirectory(folder);
    } catch (FileAlreadyExistsException _) {
      // Another writer was first.
    }
    sync(folderOf(folder));
  }

  private <T> Optional<T> unlessMissing(Access<T> access) {
    try {
      return Optional.of(access.run());
    } catch (NoSuchFileException e) {
      if (Files.isDirectory(root)) {
        return Optional.empty();
      }
      throw unavailable(e);
    } catch (IOException | UncheckedIOException e) {
      throw unavailable(e);
    }
  }

  private Unavailable unavailable(Exception cause) {
    var why = Files.isDirectory(root) ? cause.toString() : "there is no such folder";
    return new Unavailable("Cannot use " + root + ": " + why, cause);
  }

  private Path fileOf(String name) {
    var file = root.resolve(name).normalize();
    if (!file.startsWith(root)) {
      throw new IllegalArgumentException("'" + name + "' is not the name of an object.");
    }
    return file;
  }

  private static Path folderOf(Path file) {
    return file.resolveSibling("");
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
