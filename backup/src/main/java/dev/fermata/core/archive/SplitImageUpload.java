package dev.fermata.core.archive;

import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.ObjectStores;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.CopiedEntry;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.SplitImage;
import dev.fermata.core.schema.View;
import java.util.List;

/**
 * Puts into the archive all that a split copies to a new shard, which in its order is an image of
 * that shard. The new shard could write an image only once it serves, and until that was done there
 * would be no cut, and so no deed.
 */
public final class SplitImageUpload {
  private final ArchiveAccess access;
  private final PieceWriter writer;
  private final long settingsSince;
  private final Piece.Builder piece = Piece.newBuilder().setVerbatim(true);
  private long pieceBytes;

  /** Calls {@code progress} whenever a piece has been written. */
  public SplitImageUpload(int shard, View view, ObjectStores stores, Loop loop, Runnable progress) {
    access = new ArchiveAccess(stores, view::getCluster);
    settingsSince = view.getArchive().getSince();
    // Named after no cut, so that a copy which is given up is pruned with the shard's first image.
    var image =
        ArchivedImage.newBuilder()
            .setName(Archive.nameOfImage(shard, 0, loop.random().nextLong()))
            .setFormat(view.getRequiredFormat())
            .setWallMillis(loop.wallMillis());
    writer = new PieceWriter(access, loop, view.getArchive().getUrl(), image, progress);
  }

  public void add(List<CopiedEntry> entries) {
    for (var entry : entries) {
      piece
          .addEntriesBuilder()
          .setKey(entry.getKey())
          .setValue(entry.getValue())
          .setDeleted(!entry.hasValue());
      pieceBytes += FrozenShard.BYTES_OF_AN_ENTRY + entry.getSerializedSize();
      if (pieceBytes >= FrozenShard.PIECE_BYTES) {
        flush();
      }
    }
  }

  public void flush() {
    if (pieceBytes > 0) {
      writer.write(piece.build());
      piece.clearEntries();
      pieceBytes = 0;
    }
  }

  public boolean hasRoom() {
    return writer.hasRoom();
  }

  /** Whether the archive has all that was added. */
  public boolean isWritten() {
    return pieceBytes == 0 && writer.isIdle();
  }

  /** It lacks its index, which the new shard gives it. */
  public SplitImage image() {
    return SplitImage.newBuilder().setSettingsSince(settingsSince).setImage(writer.image()).build();
  }

  public void cancel() {
    writer.cancel();
    access.close();
  }
}
