package dev.fermata.node.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A file that lists the workflows that are blocking a lane, one a line, so that after a crash the
 * next process knows the suspects. It is memory-mapped and never synced: it need only survive the
 * process, and a wrong name only sends a workflow to a sandbox.
 */
public final class CrashRecord {
  private static final int BYTES = 16 << 10;

  private final MappedByteBuffer file;
  private final List<String> inherited;

  public CrashRecord(Path path) throws IOException {
    inherited = read(path);
    try (var channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      // Allocate the blocks first: on a full disk, a write through a mapping kills the process.
      channel.write(ByteBuffer.allocate(BYTES), 0);
      file = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    }
  }

  /** A file that cannot be read lists nobody, and is replaced. */
  private static List<String> read(Path path) throws IOException {
    try (var in = Files.newInputStream(path)) {
      var text = new String(in.readNBytes(BYTES), UTF_8);
      return text.substring(0, Math.max(0, text.indexOf(0))).lines().toList();
    } catch (IOException _) {
      Files.deleteIfExists(path);
      return List.of();
    }
  }

  /** What the file said when this process started. */
  public List<String> inherited() {
    return inherited;
  }

  public void write(List<String> workflows) {
    var text = String.join("\n", workflows).getBytes(UTF_8);
    int length = Math.min(text.length, BYTES - 1);
    file.put(length, (byte) 0).put(0, text, 0, length);
  }
}
