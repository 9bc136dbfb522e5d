package dev.fermata.node.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Opens the files of one folder with direct I/O, where its file system allows that. Positions,
 * sizes and buffers must be aligned to {@link #BLOCK_BYTES}.
 */
record DirectIo(@Nullable OpenOption direct) {
  static final int BLOCK_BYTES = 4096;

  static DirectIo in(Path folder) {
    Path probe = folder.resolve("probe");
    try (var arena = Arena.ofConfined()) {
      // The JDK exports this option, but the compiler warns of any mention of its package.
      var option = Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT");
      var io = new DirectIo((OpenOption) option.get(null));
      try (var file = io.open(Files.write(probe, new byte[0]), WRITE)) {
        file.write(buffer(arena, BLOCK_BYTES), BLOCK_BYTES);
      } finally {
        Files.delete(probe);
      }
      return io;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
      return new DirectIo(null);
    }
  }

  static ByteBuffer buffer(Arena arena, int bytes) {
    return arena.allocate(bytes, BLOCK_BYTES).asByteBuffer();
  }

  static long alignUp(long position) {
    return Math.ceilDiv(position, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Opens a file for reading. One that refuses direct I/O is read through the page cache. */
  FileChannel openToRead(Path file) throws IOException {
    try {
      return open(file, READ);
    } catch (IOException _) {
      return FileChannel.open(file, READ);
    }
  }

  FileChannel open(Path file, OpenOption mode) throws IOException {
    return direct == null ? FileChannel.open(file, mode) : FileChannel.open(file, mode, direct);
  }
}
