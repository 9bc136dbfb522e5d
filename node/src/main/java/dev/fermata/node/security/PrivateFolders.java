package dev.fermata.node.security;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Folders that only their owner can enter, which protects every file below them. */
public final class PrivateFolders {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFolders.class);
  private static final int OF_GROUP_AND_OTHERS = 0b000_111_111;
  private static final int WRITABLE_BY_GROUP_OR_OTHERS = 0b000_010_010;
  private static final int STICKY = 1 << 9;

  private PrivateFolders() {}

  /** Makes the folder if it is missing. One that exists keeps its permissions. */
  public static Path create(Path folder) throws IOException {
    if (Files.isDirectory(folder) || !hasModes(folder)) {
      return Files.createDirectories(folder);
    }
    Files.createDirectories(folder.toAbsolutePath().resolveSibling(".").normalize());
    var ownerOnly = PosixFilePermissions.fromString("rwx------");
    return Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
  }

  /**
   * Creates the folder, or removes others' access to an existing one. Logs a warning if it cannot.
   */
  public static Path createOrRestrict(Path folder) throws IOException {
    create(folder);
    int mode = hasModes(folder) ? modeOf(folder) : 0;
    if ((mode & OF_GROUP_AND_OTHERS) == 0) {
      return folder;
    }
    try {
      if ((mode & STICKY) != 0) {
        throw new IOException("it is meant to be shared, as /tmp is");
      }
      Files.setAttribute(folder, "unix:mode", mode & ~OF_GROUP_AND_OTHERS);
      LOG.info("{} is now private to its owner", folder);
    } catch (IOException e) {
      LOG.warn(
          "Other users can read {}, which could not be made private ({}). Use a folder within it.",
          folder,
          e.getMessage());
    }
    return folder;
  }

  /** The folder that this user's nodes share until the machine reboots. It may not exist yet. */
  public static Path inSharedMemory() {
    return Path.of("/dev/shm", "fermata-" + System.getProperty("user.name"));
  }

  /**
   * Creates a folder in a place that all users share, where another user may have been first.
   *
   * @throws IOException unless it is no link, and only this user can enter it or replace it
   */
  public static void createOrVerify(Path folder) throws IOException {
    create(folder);
    Path shared = folder.resolveSibling(".");
    var self = userWhoWritesIn(shared);
    var found = Files.readAttributes(folder, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.isDirectory()) {
      throw new IOException("it is a link");
    }
    if (!found.owner().equals(self)) {
      throw new IOException("it belongs to " + found.owner().getName());
    }
    if ((modeOf(folder) & OF_GROUP_AND_OTHERS) != 0) {
      throw new IOException("other users have access to it");
    }
    if ((modeOf(shared) & WRITABLE_BY_GROUP_OR_OTHERS) != 0 && (modeOf(shared) & STICKY) == 0) {
      throw new IOException("other users can replace it");
    }
  }

  /** Asks the file system, since in a container the process's user often has no name. */
  private static UserPrincipal userWhoWritesIn(Path folder) throws IOException {
    Path probe = Files.createTempFile(folder, "fermata", ".probe");
    try {
      return Files.getOwner(probe, NOFOLLOW_LINKS);
    } finally {
      Files.delete(probe);
    }
  }

  private static int modeOf(Path folder) throws IOException {
    return (int) Files.getAttribute(folder, "unix:mode");
  }

  private static boolean hasModes(Path folder) {
    return folder.getFileSystem().supportedFileAttributeViews().contains("unix");
  }
}
