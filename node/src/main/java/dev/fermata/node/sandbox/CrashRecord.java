package dev.fermata.node.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * A file that lists the workflows that are blocking a lane, one a line, so that after a crash the
 * next process knows the suspects. It is never synced: it need only survive the process, and a
 * wrong name only sends a workflow to a sandbox.
 */
public final class CrashRecord {
  private static final int BYTES = 16 << 10;

  private final RandomAccessFile file;
  private final List<String> inherited;

  public CrashRecord(Path path) throws IOException {
    inherited = read(path);
    // It is not mapped, since a write through the mapping of a file that was cut short is fatal.
    file = new RandomAccessFile(path.toFile(), "rw");
    file.write(new byte[BYTES]); // Allocates the blocks, for when the disk is full.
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
    try {
      file.seek(0);
      file.write(Arrays.copyOf(Arrays.copyOf(text, length), length + 1));
    } catch (IOException _) {
      // The next process will have no suspects, as after a reboot.
    }
  }
}
