package dev.fermata.cli.backup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The members of a gzip file, inflated on many cores at once. That is possible where a member's
 * header has its length, as in BGZF. From the first that has none, the rest is read as one.
 */
@SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
final class GzipMembers implements Enumeration<InputStream> {
  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private interface Opener {
    InputStream open() throws IOException;
  }

  private static final int BUFFER_BYTES = 1 << 16;
  private static final int PLAIN_HEADER_BYTES = 10;

  /** A header with one extra field, named FM. Its four bytes follow. */
  private static final byte[] HEADER = {31, -117, 8, 4, 0, 0, 0, 0, 0, -1, 8, 0, 'F', 'M', 4, 0};

  private static final int HEADER_BYTES = HEADER.length + Integer.BYTES;
  private static final int MAX_MEMBER_BYTES = 64 << 20;
  private static final int MEMBERS_AHEAD = 16;

  private final PushbackInputStream file;
  private final Queue<CompletableFuture<InputStream>> ahead = new ArrayDeque<>();
  private boolean ended;

  /** Its methods throw an {@link UncheckedIOException} for a file that is damaged or unreadable. */
  GzipMembers(InputStream file) {
    this.file = new PushbackInputStream(file, HEADER_BYTES);
  }

  static ByteBuffer compress(Content content) {
    var plain = new ByteArrayOutputStream();
    try (var out = new QuickGzip(plain)) {
      content.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int rest = plain.size() - PLAIN_HEADER_BYTES;
    var member = ByteBuffer.allocate(HEADER_BYTES + rest).order(LITTLE_ENDIAN);
    member.put(HEADER).putInt(member.capacity());
    return member.put(plain.toByteArray(), PLAIN_HEADER_BYTES, rest).flip();
  }

  @Override
  public boolean hasMoreElements() {
    try {
      while (!ended && ahead.size() < MEMBERS_AHEAD) {
        readMember();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return !ahead.isEmpty();
  }

  @Override
  public InputStream nextElement() {
    var member = ahead.remove();
    Steps.await(member);
    return member.join();
  }

  private void readMember() throws IOException {
    var header = file.readNBytes(HEADER_BYTES);
    file.unread(header);
    int length = lengthIn(header);
    ended = length <= HEADER_BYTES || length > MAX_MEMBER_BYTES;
    if (!ended) {
      var member = new ByteArrayInputStream(file.readNBytes(length));
      begin(
          () -> {
            try (var in = new GZIPInputStream(member, BUFFER_BYTES)) {
              return new ByteArrayInputStream(in.readAllBytes());
            }
          });
    } else if (header.length > 0) {
      begin(() -> new GZIPInputStream(file, BUFFER_BYTES));
    }
  }

  private static int lengthIn(byte[] header) {
    return header.length == HEADER_BYTES && Arrays.mismatch(header, HEADER) == HEADER.length
        ? ByteBuffer.wrap(header).order(LITTLE_ENDIAN).getInt(HEADER.length)
        : 0;
  }

  private void begin(Opener opener) {
    ahead.add(
        Steps.begin(
            () -> {
              try {
                return opener.open();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }));
  }

  /**
   * Uses the fastest level, since the shards must keep old files until the backup has read them.
   */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
