package dev.fermata.core.backup;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Bookmark;
import dev.fermata.core.schema.LoadProgress;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.StoreEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Records how much of a backup a shard has loaded. Each piece is applied once, so a restore can be
 * repeated.
 */
public final class RestoreProgress {
  private static final byte[] LOADED = {0x02};
  private static final byte[] BOOKMARK = {0x05};

  /** Holds the key at which the deletion of what was loaded goes on, until it is done. */
  private static final byte[] CLEAR_FROM = {0x06};

  private static final byte[] CLOSING = {0x07};

  private static final int CLEARED_BY_DEFAULT = 4_096;

  /** The count of loaded pieces once the last one is among them. */
  static final long ALL = Long.MAX_VALUE;

  private final Store store;

  public RestoreProgress(Store store) {
    this.store = store;
  }

  /**
   * Loads a piece if it is the next one: writes its entries, and passes the piece to {@code shard}
   * for its commands. Each value is passed to {@code written} once all its parts are there.
   */
  public void load(Piece piece, BiConsumer<byte[], byte[]> written, Consumer<Piece> shard) {
    var clearFrom = store.get(CLEAR_FROM);
    if (clearFrom != null) {
      clearSome(clearFrom, piece.getMaxCleared() > 0 ? piece.getMaxCleared() : CLEARED_BY_DEFAULT);
    } else if (piece.getNumber() == loaded() && piece.getFollows().equals(bookmark())) {
      if (piece.hasBookmark()) {
        store.put(BOOKMARK, piece.getBookmark().toByteArray());
      }
      if (piece.getClear()) {
        store.put(CLEAR_FROM, FrozenShard.FIRST);
      }
      for (var entry : piece.getEntriesList()) {
        if (entry.getDeleted()) {
          store.delete(entry.getKey().toByteArray());
        } else {
          put(entry, piece.getVerbatim() ? (_, _) -> {} : written);
        }
      }
      shard.accept(piece);
      if (piece.getLast()) {
        store.put(CLOSING, closingOf(piece).toByteArray());
      }
      long loaded = piece.getLast() ? ALL : piece.getNumber() + 1;
      store.put(LOADED, ByteBuffer.allocate(Long.BYTES).putLong(loaded).array());
    }
  }

  private void clearSome(byte[] from, int maxKeys) {
    var keys = new ArrayList<byte[]>();
    store.scan(from, FrozenShard.END, (key, _) -> keys.add(key) && keys.size() < maxKeys);
    keys.forEach(store::delete);
    if (keys.size() < maxKeys) {
      store.delete(CLEAR_FROM);
    } else {
      store.put(CLEAR_FROM, keys.getLast());
    }
  }

  /** While it is, any piece only deletes some more. */
  boolean isClearing() {
    return store.get(CLEAR_FROM) != null;
  }

  private static Piece closingOf(Piece last) {
    return Piece.newBuilder()
        .setLast(true)
        .setLastState(last.getLastState())
        .addAllWaived(last.getWaivedList())
        .build();
  }

  /** Refuses to go on with a shard that an earlier run has told to pause other workflows. */
  public static void requireAgreement(LoadProgress shard, Piece closing) {
    if (shard.hasClosing() && !shard.getClosing().equals(closingOf(closing))) {
      throw new IllegalStateException(
          ("An earlier command has loaded this cluster so that its workflows %s before calls with side effects."
                  + " Run that very command again, or begin anew with blank nodes.")
              .formatted(shard.getClosing().getLastState() ? "do not pause" : "may pause"));
    }
  }

  LoadProgress report() {
    var report = LoadProgress.newBuilder().setPieces(loaded()).setBookmark(bookmark());
    var closing = store.get(CLOSING);
    return (closing == null ? report : report.setClosing(Stored.parse(Piece.parser(), closing)))
        .build();
  }

  private Bookmark bookmark() {
    var stored = store.get(BOOKMARK);
    return stored == null ? Bookmark.getDefaultInstance() : Stored.parse(Bookmark.parser(), stored);
  }

  private void put(StoreEntry entry, BiConsumer<byte[], byte[]> written) {
    var key = entry.getKey().toByteArray();
    var value = entry.getValue();
    if (entry.getOffset() > 0) {
      var earlier = store.get(key);
      if (earlier == null || earlier.length != entry.getOffset()) {
        return; // Malformed input. Skip it, since a command must never stop a replica.
      }
      value = unsafeWrap(earlier).concat(value);
    }
    var bytes = value.toByteArray();
    store.put(key, bytes);
    if (!entry.getPartial()) {
      written.accept(key, bytes);
    }
  }

  /** Whether the store holds a part of a backup, and so may not be consistent. */
  public boolean isLoading() {
    long loaded = loaded();
    return loaded > 0 && loaded < ALL;
  }

  long loaded() {
    var stored = store.get(LOADED);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }
}
