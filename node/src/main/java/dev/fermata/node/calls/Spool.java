package dev.fermata.node.calls;

import static dev.fermata.core.port.Invariants.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane's scratch file, for the answers that the heap has no room for. It has no name and is
 * never synced, so it ends with the process, as the calls in flight do. It exists only while it
 * holds something. A node's spools never grow beyond what they leave free, since a log that finds
 * the disk full ends the node, and with it all calls.
 */
public final class Spool {
  private static final int BLOCK_BYTES = 16 << 10;

  /** The bytes of one answer. */
  final class Entry {
    private final List<Integer> blocks = new ArrayList<>();
    private int size;

    void append(ByteString more) throws IOException {
      var bytes = more.toByteArray();
      for (int done = 0; done < bytes.length; ) {
        int offset = size % BLOCK_BYTES;
        if (offset == 0) {
          blocks.add(takeBlock());
        }
        int length = Math.min(bytes.length - done, BLOCK_BYTES - offset);
        at(blocks.getLast(), offset).write(bytes, done, length);
        done += length;
        size += length;
      }
    }

    ByteString read() throws IOException {
      var bytes = new byte[size];
      for (int done = 0; done < size; done += BLOCK_BYTES) {
        at(blocks.get(done / BLOCK_BYTES), 0)
            .readFully(bytes, done, Math.min(size - done, BLOCK_BYTES));
      }
      return UnsafeByteOperations.unsafeWrap(bytes);
    }

    void delete() {
      for (int block : blocks) {
        invariant(taken.get(block), "block %s of the spool was given back twice", block);
        taken.clear(block);
      }
      blocks.clear();
      shrink();
    }
  }

  final AnswerRoom room;
  private final Path folder;
  private final BitSet taken = new BitSet();

  /** Not a channel, which an interrupt of the lane's thread would close. */
  private @Nullable RandomAccessFile file;

  private long fileBytes;

  /** The spool of a node's first lane. */
  public Spool(Path folder) {
    this(folder, new AnswerRoom(folder.toFile()::getUsableSpace));
  }

  Spool(Path folder, AnswerRoom room) {
    this.folder = folder;
    this.room = room;
  }

  Spool forAnotherLane() {
    return new Spool(folder, room);
  }

  Entry newEntry() {
    return new Entry();
  }

  long fileBytes() {
    return fileBytes;
  }

  private int takeBlock() throws IOException {
    int block = taken.nextClearBit(0);
    if ((long) block * BLOCK_BYTES >= fileBytes) {
      if (!room.letsFilesGrow()) {
        throw new IOException("it is nearly full");
      }
      resize((block + 1L) * BLOCK_BYTES);
    }
    taken.set(block);
    return block;
  }

  private void resize(long bytes) {
    room.addToFiles(bytes - fileBytes);
    fileBytes = bytes;
  }

  private RandomAccessFile at(int block, int offset) throws IOException {
    if (file == null) {
      var path = Files.createTempFile(folder, "answers", null);
      try {
        file = new RandomAccessFile(path.toFile(), "rw");
      } finally {
        Files.delete(path);
      }
    }
    file.seek((long) block * BLOCK_BYTES + offset);
    return file;
  }

  private void shrink() {
    long needed = (long) taken.length() * BLOCK_BYTES;
    var open = file;
    try {
      if (open != null && needed == 0) {
        file = null;
        open.close();
      } else if (open != null && needed < fileBytes) {
        open.setLength(needed);
      }
      resize(needed);
    } catch (IOException _) {
      // The space is given back with the next answer's, or at the end of the process.
    }
  }
}
