package dev.fermata.core.workflow.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.tuple.Digests;
import java.nio.ByteBuffer;
import java.security.DigestException;
import org.jspecify.annotations.Nullable;

/**
 * A thread's buffer, in which labels and the inputs of hashes are put together without garbage.
 * Finish with it before calling anything that may also use it.
 */
public final class Scratch {
  private static final int USUAL_BYTES = 8 << 10;
  private static final int MAX_NAME_CHARS = 64;
  private static final int NAMES = 128;
  private static final int DIGEST_BYTES = 32;
  private static final ThreadLocal<Scratch> CURRENT = ThreadLocal.withInitial(Scratch::new);

  private final ByteBuffer usual = ByteBuffer.allocate(USUAL_BYTES);
  private ByteBuffer buffer = usual;

  private final @Nullable String[] recentNames = new String[NAMES];
  private final byte[][] bytesOfNames = new byte[NAMES][];

  private Scratch() {}

  public static Scratch empty() {
    var scratch = CURRENT.get();
    scratch.buffer = scratch.usual.clear();
    return scratch;
  }

  public Scratch add(ByteString bytes) {
    bytes.copyTo(withRoomFor(bytes.size()));
    return this;
  }

  public Scratch add(String text) {
    var bytes = text.length() <= MAX_NAME_CHARS ? bytesOfName(text) : text.getBytes(UTF_8);
    withRoomFor(bytes.length).put(bytes);
    return this;
  }

  public Scratch addAscii(char character) {
    withRoomFor(1).put((byte) character);
    return this;
  }

  public Scratch addLong(long number) {
    withRoomFor(Long.BYTES).putLong(number);
    return this;
  }

  /** Leaves room for the length of what follows, and returns the place for {@link #endPart}. */
  public int beginPart() {
    return withRoomFor(Integer.BYTES).putInt(0).position();
  }

  public Scratch endPart(int begin) {
    buffer.putInt(begin - Integer.BYTES, buffer.position() - begin);
    return this;
  }

  /** Replaces the contents by their SHA-256. */
  public Scratch hash() {
    var digest = Digests.sha256();
    digest.update(buffer.flip());
    buffer = usual.clear().position(DIGEST_BYTES);
    try {
      digest.digest(buffer.array(), buffer.arrayOffset(), DIGEST_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return this;
  }

  public ByteString first(int mostBytes) {
    int bytes = Math.min(mostBytes, buffer.position());
    var first = ByteString.copyFrom(buffer.array(), buffer.arrayOffset(), bytes);
    buffer = usual;
    return first;
  }

  public long firstLong() {
    return buffer.getLong(0);
  }

  private byte[] bytesOfName(String name) {
    int slot = Math.floorMod(name.hashCode(), NAMES);
    if (!name.equals(recentNames[slot])) {
      recentNames[slot] = null; // The watchdog may stop this thread at any instruction.
      bytesOfNames[slot] = name.getBytes(UTF_8);
      recentNames[slot] = name;
    }
    return bytesOfNames[slot];
  }

  private ByteBuffer withRoomFor(int bytes) {
    if (buffer.remaining() < bytes) {
      buffer = ByteBuffer.allocate(buffer.position() + bytes + USUAL_BYTES).put(buffer.flip());
    }
    return buffer;
  }
}
