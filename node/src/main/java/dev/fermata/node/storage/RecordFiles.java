package dev.fermata.node.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.fermata.replication.disk.Checksummed;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node's own few records, one file each, so that they survive damage to the databases. */
final class RecordFiles {
  private final Path folder;
  private final DamageReports damageReports;

  /** What each file was last known to hold. */
  private final Map<String, byte[]> known = new HashMap<>();

  RecordFiles(Path folder, DamageReports damageReports) throws IOException {
    this.damageReports = damageReports;
    this.folder = Files.createDirectories(folder);
  }

  synchronized byte @Nullable [] read(String name) throws IOException {
    Path file = folder.resolve(name);
    if (!Files.exists(file)) {
      if (known.containsKey(name)) {
        damageReports.report(file, "it is missing");
      }
      return null;
    }
    BytesValue record;
    try {
      record = Checksummed.open(Files.readAllBytes(file), BytesValue.parser());
    } catch (IOException e) {
      if (!LogFiles.isDamage(e)) {
        throw e;
      }
      damageReports.report(file, "it cannot be read");
      return null;
    }
    if (record == null) {
      damageReports.report(file, "it fails its checksum");
      return null;
    }
    known.put(name, record.getValue().toByteArray());
    return record.getValue().toByteArray();
  }

  /** Rewrites each record whose file no longer holds its known value. */
  synchronized void scrub() throws IOException {
    for (var record : Map.copyOf(known).entrySet()) {
      if (!Arrays.equals(read(record.getKey()), record.getValue())) {
        write(record.getKey(), record.getValue());
      }
    }
  }

  synchronized void write(String name, byte[] value) throws IOException {
    Path next = Files.createDirectories(folder).resolve(name + ".next");
    Files.write(next, Checksummed.seal(BytesValue.of(ByteString.copyFrom(value))));
    sync(next, WRITE);
    if (Files.isDirectory(folder.resolve(name))) {
      SetAside.move(folder.resolve(name), name);
    }
    Files.move(next, folder.resolve(name), ATOMIC_MOVE);
    sync(folder, READ);
    known.put(name, value);
  }

  static void sync(Path path, OpenOption mode) throws IOException {
    try (var channel = FileChannel.open(path, mode)) {
      channel.force(true);
    }
  }
}
