package dev.fermata.node.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Folders that only their owner can enter, which protects every file below them. */
public final class PrivateFolders {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFolders.class);
  private static final int OF_GROUP_AND_OTHERS = 0b000_111_111;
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
    int mode = hasModes(folder) ? (int) Files.getAttribute(folder, "unix:mode") : 0;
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

  private static boolean hasModes(Path folder) {
    return folder.getFileSystem().supportedFileAttributeViews().contains("unix");
  }
}
