package dev.fermata.core.backup;

import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.StoreEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The image of a shard's store at one moment. One thread at a time reads it, piece by piece. */
public final class FrozenShard {
  public static final int PIECE_BYTES = 1 << 20;

  /** A piece is applied without a break, however small its commands are. */
  public static final int PIECE_COMMANDS = 256;

  public static final int BYTES_OF_AN_ENTRY = 96;

  /** Earlier keys are local to the shard, such as its clock and its restore progress. */
  static final byte[] FIRST = {0x10};

  static final byte[] END = {(byte) 0xff};

  private final long time;
  private final Store.Frozen store;

  /** The next key to read, or null once all have been read. */
  private byte @Nullable [] unread = FIRST;

  /**
   * @param time shard time at that moment
   */
  public FrozenShard(long time, Store.Frozen store) {
    this.time = time;
    this.store = store;
  }

  public boolean isRead() {
    return unread == null;
  }

  /** A piece with the next entries, if there are any. */
  public Piece.Builder nextPiece() {
    var piece = Piece.newBuilder().setTime(time).setVerbatim(true);
    if (unread != null) {
      read(unread, piece);
    }
    return piece;
  }

  private void read(byte[] from, Piece.Builder piece) {
    long[] bytes = {0};
    unread = null;
    store.scan(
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

  public void close() {
    store.close();
  }
}
