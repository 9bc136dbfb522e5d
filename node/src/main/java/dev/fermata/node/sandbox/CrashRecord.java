package dev.fermata.node.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * A file that names the workflows which are holding up a lane right now, one a line, so that the
 * next start knows what its predecessor may have died of. It is mapped and never synced: it has to
 * outlive the process, not the machine, and a wrong name only sends a workflow to a sandbox.
 */
public final class CrashRecord {
  private static final int BYTES = 16 << 10;

  private final MappedByteBuffer file;
  private final List<String> inherited;

  public CrashRecord(Path path) throws IOException {
    try (var channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      var old = ByteBuffer.allocate(BYTES);
      channel.read(old, 0);
      var text = new String(old.array(), UTF_8);
      inherited = text.substring(0, Math.max(0, text.indexOf(0))).lines().toList();
      // Written once in the ordinary way, since a full disk is fatal to a write through a mapping.
      channel.write(ByteBuffer.allocate(BYTES), 0);
      file = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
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
