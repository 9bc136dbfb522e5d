package dev.fermata.node.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.replication.disk.Seal;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The node's own few records, a file each, so that they outlive damage to the databases. */
final class RecordFiles {
  private final Path folder;

  RecordFiles(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
  }

  synchronized byte @Nullable [] read(String name) throws IOException {
    Path file = folder.resolve(name);
    if (!Files.exists(file)) {
      return null;
    }
    BytesValue record = Seal.open(Files.readAllBytes(file), BytesValue.parser());
    if (record == null) {
      LoggerFactory.getLogger(RecordFiles.class)
          .warn("{} is damaged, and counts as missing.", file);
      return null;
    }
    return record.getValue().toByteArray();
  }

  synchronized void write(String name, byte[] value) throws IOException {
    Path next = folder.resolve(name + ".next");
    Files.write(next, Seal.seal(BytesValue.of(ByteString.copyFrom(value))));
    sync(next, WRITE);
    Files.move(next, folder.resolve(name), ATOMIC_MOVE);
    sync(folder, READ);
  }

  static void sync(Path path, OpenOption mode) throws IOException {
    try (var channel = FileChannel.open(path, mode)) {
      channel.force(true);
    }
  }
}
