package dev.fermata.core.backup;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import java.util.ArrayDeque;
import java.util.Objects;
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
  final int shard;

  /** The random number that identifies the backup. */
  final long backup;

  /**
   * Identifies this image. A late duplicate of the request may take another image for the same
   * backup, after the position.
   */
  final long id;

  private final FrozenShard image;
  private final Queue<ByteString> tail = new ArrayDeque<>();

  /** Null after the seal. */
  private Cuts.@Nullable Cut cut;

  private long pieces;

  ShardBackup(int shard, long backup, long id, FrozenShard image, Cuts.Cut cut) {
    this.shard = shard;
    this.backup = backup;
    this.id = id;
    this.image = image;
    this.cut = cut;
  }

  boolean isSealed() {
    return cut == null;
  }

  /** Calls back once it is sealed, or its cut has been abandoned. */
  void seal(Position position, Runnable then) {
    Objects.requireNonNull(cut)
        .seal(
            position,
            commands -> {
              if (commands.isPresent() && !isSealed()) {
                tail.addAll(commands.get());
                cut = null;
              }
              then.run();
            });
  }

  /**
   * Returns the next piece: first the image, then the tail. Call it only after the seal, and on one
   * thread at a time.
   */
  Piece nextPiece() {
    boolean inTail = image.isRead();
    var piece = image.nextPiece().setShard(shard).setNumber(pieces++);
    for (long bytes = 0; inTail && bytes < FrozenShard.PIECE_BYTES && !tail.isEmpty(); ) {
      bytes += tail.element().size();
      if (piece.addCommands(tail.remove()).getCommandsCount() == FrozenShard.PIECE_COMMANDS) {
        break;
      }
    }
    return piece.setLast(inTail && tail.isEmpty()).build();
  }

  void close() {
    if (cut != null) {
      cut.abandon();
    }
    image.close();
  }
}
