package dev.fermata.core.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.StoreEntry;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of one backup: a frozen image of its store, and the tail of its log from there
 * to the backup's position. It is immutable once sealed, so it can be read on another thread and
 * for as long as its size requires.
 *
 * <p>This is a base backup with point-in-time recovery, as in PostgreSQL. Invariant: the image and
 * the sealed tail together hold every commit below the position, and none above it.
 */
final class ShardBackup {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int BYTES_OF_AN_ENTRY = 96;

  /**
   * The first key of a backup. Earlier keys are local to the shard, such as its clock and its
   * restore progress.
   */
  private static final byte[] FIRST = {0x10};

  private static final byte[] END = {(byte) 0xff};

  final int shard;

  /** The random number that identifies the backup. */
  final long backup;

  /**
   * Identifies this image. A late duplicate of the request may take another image for the same
   * backup, after the position.
   */
  final long id;

  private final long time;
  private final Store.Frozen image;
  private final Queue<ByteString> commands = new ArrayDeque<>();

  /** The commands since the image, or null after the seal. */
  private @Nullable LogTail tail = new LogTail();

  /** The next key of the image to read, or null once all have been read. */
  private byte @Nullable [] unread = FIRST;

  private long pieces;

  ShardBackup(int shard, long backup, long id, long time, Store.Frozen image) {
    this.shard = shard;
    this.backup = backup;
    this.id = id;
    this.time = time;
    this.image = image;
  }

  void note(Command command, Object result) {
    if (tail != null) {
      tail.note(command, result);
    }
  }

  long tailBytes() {
    return tail == null ? 0 : tail.bytes();
  }

  boolean isSealed() {
    return tail == null;
  }

  /**
   * Cuts the tail at the position. Every commit below the position must have been decided and
   * applied on this shard.
   */
  void seal(Position position) {
    if (tail != null) {
      tail.below(position).forEach(command -> commands.add(command.toByteString()));
      tail = null;
    }
  }

  /**
   * Returns the next piece: first the image, then the tail. Call it only after the seal, and on one
   * thread at a time.
   */
  Piece nextPiece() {
    var piece = Piece.newBuilder().setShard(shard).setNumber(pieces++).setTime(time);
    if (unread != null) {
      readImage(unread, piece);
      return piece.build();
    }
    for (long bytes = 0; bytes < PIECE_BYTES && !commands.isEmpty(); ) {
      bytes += commands.element().size();
      piece.addCommands(commands.remove());
    }
    return piece.setLast(commands.isEmpty()).build();
  }

  private void readImage(byte[] from, Piece.Builder piece) {
    long[] bytes = {0};
    unread = null;
    image.scan(
        from,
        END,
        (key, value) -> {
          piece.addEntries(
              StoreEntry.newBuilder()
                  .setKey(UnsafeByteOperations.unsafeWrap(key))
                  .setValue(UnsafeByteOperations.unsafeWrap(value)));
          bytes[0] += (long) BYTES_OF_AN_ENTRY + key.length + value.length;
          if (bytes[0] >= PIECE_BYTES) {
            unread = Arrays.copyOf(key, key.length + 1);
          }
          return unread == null;
        });
  }

  void close() {
    image.close();
  }
}
