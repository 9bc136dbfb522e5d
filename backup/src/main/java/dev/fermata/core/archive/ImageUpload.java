package dev.fermata.core.archive;

import dev.fermata.core.backup.FrozenShard;
import dev.fermata.core.port.DamagedStoreException;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.Piece;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Copies a frozen shard into the archive. */
final class ImageUpload {
  private final Loop loop;
  private final FrozenShard source;
  private final PieceWriter writer;
  private boolean reading;
  private boolean read;

  ImageUpload(
      ArchiveAccess access,
      Loop loop,
      String url,
      FrozenShard source,
      ArchivedImage.Builder image) {
    this.loop = loop;
    this.source = source;
    this.writer = new PieceWriter(access, loop, url, image, this::readNext);
    readNext();
  }

  /** Null until every piece is in the archive. */
  @Nullable ArchivedImage image() {
    return read && writer.isIdle() && !isCancelled() ? writer.image() : null;
  }

  long index() {
    return writer.image().getIndex();
  }

  boolean isCancelled() {
    return writer.isCancelled();
  }

  String progress() {
    var copied =
        "it is writing its image, and has read %d MiB".formatted(writer.image().getBytes() >> 20);
    return writer.lastFailure().isEmpty() ? copied : copied + ". " + writer.lastFailure();
  }

  void cancel() {
    if (!isCancelled() && !reading && !read) {
      source.close();
    }
    writer.cancel();
  }

  private void readNext() {
    if (!isCancelled() && !reading && !read && writer.hasRoom()) {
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
    piece.ifPresentOrElse(writer::write, writer::cancel);
    if (read || isCancelled()) {
      source.close();
    }
    readNext();
  }
}
