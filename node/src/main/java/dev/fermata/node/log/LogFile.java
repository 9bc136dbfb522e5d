package dev.fermata.node.log;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/** Appends to whichever file has a given name, so a rotation needs no signal. */
final class LogFile implements QueuedAppender.Sink {
  private final Path path;
  private OutputStream out;

  /** The file that had the name just before it was last opened, or null if none did. */
  private @Nullable Object opened;

  LogFile(Path path) throws IOException {
    this.path = path;
    Files.createDirectories(path.toAbsolutePath().getParent());
    opened = identity();
    out = open();
  }

  @Override
  public void write(byte[] lines) throws IOException {
    var named = identity();
    if (named == null || !named.equals(opened)) {
      reopen(named);
    }
    out.write(lines);
  }

  private void reopen(@Nullable Object named) throws IOException {
    OutputStream fresh;
    try {
      fresh = open();
    } catch (IOException _) {
      // The new file may not have its owner yet. Until it has, the old one takes the lines.
      return;
    }
    var old = out;
    out = fresh;
    opened = named;
    old.close();
  }

  private OutputStream open() throws IOException {
    return new FileOutputStream(path.toFile(), true);
  }

  private @Nullable Object identity() {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return null;
    }
  }
}
