package dev.fermata.node.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps files that are no longer used, but are not known to be durable on another node. Only an
 * operator deletes them: any of them may be the last copy of something.
 */
final class SetAside {
  private static final String SUFFIX = ".damaged";

  private SetAside() {}

  /** Durably moves a file or a folder to a free name beside it, and returns that. */
  static synchronized Path move(Path file, String stem) throws IOException {
    Path aside = Files.move(file, freeName(file.resolveSibling("."), stem));
    RecordFiles.sync(file.resolveSibling("."), READ);
    return aside;
  }

  /** The first of {@code stem.damaged}, {@code stem.2.damaged} and so on that is not taken. */
  static Path freeName(Path folder, String stem) {
    Path name = folder.resolve(stem + SUFFIX);
    for (int number = 2; Files.exists(name, NOFOLLOW_LINKS); number++) {
      name = folder.resolve(stem + "." + number + SUFFIX);
    }
    return name.normalize();
  }
}
