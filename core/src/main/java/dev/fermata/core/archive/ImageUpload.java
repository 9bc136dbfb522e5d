package dev.fermata.core.archive;

import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.Piece;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Copies a frozen shard into the archive, a few pieces at a time, however often writes fail. */
final class ImageUpload {
  private static final int PIECES_AT_ONCE = 2;

  private final ArchiveAccess access;
  private final Loop loop;
  private final String url;
  private final FrozenShard source;
  private final ArchivedImage.Builder image;
  private String lastFailure = "";
  private int writing;
  private boolean reading;
  private boolean read;
  private boolean cancelled;

  ImageUpload(
      ArchiveAccess access,
      Loop loop,
      String url,
      FrozenShard source,
      ArchivedImage.Builder image) {
    this.access = access;
    this.loop = loop;
    this.url = url;
    this.source = source;
    this.image = image;
    readNext();
  }

  /** Null until every piece is in the archive. */
  @Nullable ArchivedImage image() {
    return read && writing == 0 && !cancelled ? image.build() : null;
  }

  long index() {
    return image.getIndex();
  }

  boolean isCancelled() {
    return cancelled;
  }

  String progress() {
    var copied = "it is writing its image, and has read %d MiB".formatted(image.getBytes() >> 20);
    return lastFailure.isEmpty() ? copied : copied + ". " + lastFailure;
  }

  void cancel() {
    if (!cancelled && !reading && !read) {
      source.close();
    }
    cancelled = true;
  }

  private void readNext() {
    if (!cancelled && !reading && !read && writing < PIECES_AT_ONCE) {
      reading = true;
      loop.offload(this::nextPiece, this::onRead);
    }
  }

  private Optional<Piece> nextPiece() {
    try {
      return Optional.of(source.nextPiece().build());
    } catch (DamagedStoreException _) {
      return Optional.empty();
    }
  }

  private void onRead(Optional<Piece> piece) {
    reading = false;
    read = source.isRead();
    cancelled |= piece.isEmpty();
    if (read || cancelled) {
      source.close();
    }
    if (piece.isPresent()) {
      writing++;
      write(Archive.nameOfPiece(image.getName(), image.getPieces()), piece.get());
      image.setPieces(image.getPieces() + 1);
      image.setBytes(image.getBytes() + piece.get().getSerializedSize());
      readNext();
    }
  }

  private void write(String name, Piece piece) {
    if (cancelled) {
      return;
    }
    access.use(
        url,
        archive -> archive.write(name, piece),
        _ -> {
          lastFailure = "";
          writing--;
          readNext();
        },
        why -> {
          lastFailure = why;
          loop.after(loop.timings().shard().archiveRetryMillis, () -> write(name, piece));
        });
  }
}
