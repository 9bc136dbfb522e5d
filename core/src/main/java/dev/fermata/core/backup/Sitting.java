package dev.fermata.core.backup;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.Position;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One shard's part in one backup, from its image until its last piece has been fetched. */
final class Sitting {
  /** Small enough that neither reading nor restoring one holds up a lane. */
  private static final int PIECE_BYTES = 256 << 10;

  /** The number that the backup has drawn. */
  final long backup;

  /** Tells this image from one that a late repeat of the same request has taken, too late. */
  final long id;

  private final long time;
  private final Image image;
  private final Queue<ByteString> commands = new ArrayDeque<>();

  /** Null once it is sealed. */
  private @Nullable Tail tail = new Tail();

  private @Nullable Piece lastFetched;

  Sitting(long backup, long id, long time, Store store) {
    this.backup = backup;
    this.id = id;
    this.time = time;
    this.image = new Image(store);
  }

  void preserve(byte[] key) {
    image.preserve(key);
  }

  void note(Command command, Object result) {
    if (tail != null) {
      tail.note(command, result);
    }
  }

  long bytes() {
    return image.bytes() + (tail == null ? 0 : tail.bytes());
  }

  /** Every commit below the position must have been decided and applied on this shard. */
  void seal(Position position) {
    if (tail != null) {
      tail.below(position).forEach(command -> commands.add(command.toByteString()));
      tail = null;
    }
  }

  /** The next piece, or the last one again; null for any other. */
  @Nullable Piece fetch(int shard, long number) {
    long next = lastFetched == null ? 0 : lastFetched.getNumber() + 1;
    if (tail == null && number == next) {
      lastFetched = nextPiece().setShard(shard).setNumber(number).setTime(time).build();
      return lastFetched;
    }
    return number == next - 1 ? lastFetched : null;
  }

  private Piece.Builder nextPiece() {
    var piece = Piece.newBuilder();
    if (!image.isRead()) {
      return piece.addAllEntries(image.next(PIECE_BYTES));
    }
    for (long bytes = 0; bytes < PIECE_BYTES && !commands.isEmpty(); ) {
      bytes += commands.element().size();
      piece.addCommands(commands.remove());
    }
    return piece.setLast(commands.isEmpty());
  }
}
