package dev.fermata.core.archive;

import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.ArchivedImage;
import dev.fermata.core.schema.Piece;

/** Writes the pieces of an image into the archive, a few at a time, however often writes fail. */
final class PieceWriter {
  private static final int PIECES_AT_ONCE = 2;

  private final ArchiveAccess access;
  private final Loop loop;
  private final String url;
  private final ArchivedImage.Builder image;
  private final Runnable written;
  private String lastFailure = "";
  private int writing;
  private boolean cancelled;

  PieceWriter(
      ArchiveAccess access, Loop loop, String url, ArchivedImage.Builder image, Runnable written) {
    this.access = access;
    this.loop = loop;
    this.url = url;
    this.image = image;
    this.written = written;
  }

  void write(Piece piece) {
    writing++;
    write(Archive.nameOfPiece(image.getName(), image.getPieces()), piece);
    image.setPieces(image.getPieces() + 1).setBytes(image.getBytes() + piece.getSerializedSize());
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
          written.run();
        },
        why -> {
          lastFailure = why;
          loop.after(loop.timings().shard().archiveRetryMillis, () -> write(name, piece));
        });
  }

  boolean hasRoom() {
    return writing < PIECES_AT_ONCE;
  }

  boolean isIdle() {
    return writing == 0;
  }

  /** The image so far, with the pieces that are still being written. */
  ArchivedImage image() {
    return image.build();
  }

  String lastFailure() {
    return lastFailure;
  }

  void cancel() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }
}
