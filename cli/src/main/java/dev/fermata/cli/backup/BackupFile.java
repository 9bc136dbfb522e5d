package dev.fermata.cli.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.Manifest;
import dev.fermata.core.schema.Piece;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.zip.ZipException;

/**
 * A backup's file: a line that names the format, the manifest, and the shards' pieces, each shard's
 * in order. The whole is a gzip file, whose checksums cover it. Each piece is a member of its own,
 * so that many are compressed or inflated at once.
 */
public final class BackupFile {
  private static final byte[] FORMAT = "Fermata backup 1\n".getBytes(US_ASCII);

  private BackupFile() {}

  /** Reads a whole file, and returns its manifest only if nothing is damaged or missing. */
  public static Manifest verify(Path file) throws IOException {
    return read(file, _ -> {});
  }

  static Manifest read(Path file, Consumer<Piece> reader) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("There is no file " + file + ".");
    }
    try (var raw = Files.newInputStream(file)) {
      return read(file, raw, reader);
    } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
      throw new IOException(file + " is not a whole backup: " + e.getMessage(), e);
    }
  }

  private static Manifest read(Path file, InputStream raw, Consumer<Piece> reader)
      throws IOException {
    try {
      var in = new SequenceInputStream(new GzipMembers(raw));
      var manifest =
          Arrays.equals(in.readNBytes(FORMAT.length), FORMAT)
              ? Manifest.parseDelimitedFrom(in)
              : null;
      if (manifest == null) {
        throw new ZipException("it does not begin like one");
      }
      if (manifest.getFormat() > Formats.NEWEST) {
        throw new IOException(
            "%s is in format %d, and this Fermata reads only up to format %d. Use a newer one."
                .formatted(file, manifest.getFormat(), Formats.NEWEST));
      }
      readPieces(in, manifest.getShards(), reader);
      return manifest;
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private static void readPieces(InputStream in, int shards, Consumer<Piece> reader)
      throws IOException {
    int whole = 0;
    var counts = new HashMap<Integer, Long>();
    for (Piece piece; (piece = Piece.parseDelimitedFrom(in)) != null; ) {
      long expected = counts.merge(piece.getShard(), 1L, Long::sum) - 1;
      if (piece.getNumber() != expected) {
        throw new EOFException(
            "it lacks piece %d of shard %d".formatted(expected, piece.getShard()));
      }
      whole += piece.getLast() ? 1 : 0;
      reader.accept(piece);
    }
    if (whole != shards) {
      throw new EOFException("it has %d of %d shards".formatted(whole, shards));
    }
  }

  /**
   * Writes a private temporary file, and renames it to the target once it is complete and synced.
   */
  static final class Writer implements AutoCloseable {
    private static final int MAX_PENDING = 16;

    private final Path file;
    private final Path draft;
    private final FileChannel channel;
    private final Semaphore room = new Semaphore(MAX_PENDING);
    private CompletableFuture<?> written = CompletableFuture.completedFuture(true);

    Writer(Path file) throws IOException {
      this.file = file.toAbsolutePath();
      this.draft = Files.createTempFile(folder().toRealPath(), file.getFileName() + ".", ".part");
      this.channel = FileChannel.open(draft, WRITE);
      add(out -> out.write(FORMAT));
    }

    /** Queues a message for writing. Blocks only while too many are queued. */
    void add(MessageLite manifestOrPiece) {
      add(manifestOrPiece::writeDelimitedTo);
    }

    private synchronized void add(GzipMembers.Content content) {
      if (written.isCompletedExceptionally()) {
        Steps.await(written);
      }
      room.acquireUninterruptibly();
      written =
          written
              .thenCombine(Steps.begin(() -> GzipMembers.compress(content)), (_, member) -> member)
              .thenAccept(this::write)
              .whenComplete((_, _) -> room.release());
    }

    private void write(ByteBuffer member) {
      try {
        while (member.hasRemaining()) {
          channel.write(member);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot write the backup: " + e.getMessage(), e);
      }
    }

    synchronized void finish() throws IOException {
      Steps.await(written);
      channel.force(true);
      Files.move(draft, file, ATOMIC_MOVE);
      try (var folder = FileChannel.open(folder(), READ)) {
        folder.force(true);
      }
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        Files.deleteIfExists(draft);
      }
    }

    private Path folder() {
      return file.resolveSibling("");
    }
  }
}
