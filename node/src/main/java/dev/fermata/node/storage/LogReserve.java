package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds some room back while the log is large, in files that mean nothing. Trimming a log begins
 * with writes, so a node whose disk has filled could otherwise never free the room of its own log.
 *
 * <p>Invariant: while the disk is short of room, only a start gives these files up.
 */
final class LogReserve {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  /** Enough to open and flush the states of many shards, and to move the oldest segments. */
  private static final int MAX_FILES = 12;

  /** A small log has no reserve, since trimming it would free next to nothing. */
  private static final int SEGMENTS_FOR_A_FILE = 8;

  private final Path folder;
  private final int fileBytes;
  private int files;

  /**
   * Gives the reserve up if the disk has less than that to spare. Nothing may be written before.
   */
  LogReserve(Path folder, int fileBytes, long usableBytes) throws IOException {
    this.folder = folder;
    this.fileBytes = fileBytes;
    while (Files.isRegularFile(pathOf(files))) {
      files++;
    }
    if (files > 0 && usableBytes < (long) MAX_FILES * fileBytes) {
      LOG.warn("The disk is nearly full, so the log gives up its reserve, and will be trimmed");
      while (files > 0) {
        deleteOne();
      }
    }
  }

  /** Adds or deletes one file, to suit a log of so many segments. Call it only if there is room. */
  void adjust(int segments) throws IOException {
    int wanted = Math.min(MAX_FILES, segments / SEGMENTS_FOR_A_FILE);
    if (files < wanted) {
      addOne();
    } else if (files > 2 * wanted + 1) {
      deleteOne();
    }
  }

  private void addOne() throws IOException {
    // A file system that compresses would store zeros in no room at all.
    var noise = new byte[fileBytes / 16];
    new Random(files).nextBytes(noise);
    try (var file = FileChannel.open(pathOf(files), CREATE, WRITE)) {
      while (file.position() < fileBytes) {
        file.write(ByteBuffer.wrap(noise));
      }
      files++;
    } catch (IOException e) {
      LOG.debug("The log's reserve cannot grow", e); // The log's own writes judge the disk.
      Files.deleteIfExists(pathOf(files));
    }
  }

  private void deleteOne() throws IOException {
    Files.deleteIfExists(pathOf(--files));
  }

  private Path pathOf(int number) {
    return folder.resolve(number + ".reserve");
  }
}
