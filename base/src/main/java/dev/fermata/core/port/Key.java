package dev.fermata.core.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A key for a {@link Store}, built from parts so that keys sort as their parts do, and so that all
 * keys which begin with the same parts lie between {@link #bytes} and {@link #end}. Immutable.
 */
public final class Key {
  /** Follows a zero that is part of a text. A zero followed by {@link #CLOSE} ends the text. */
  private static final byte ESCAPE = (byte) 0xff;

  private static final byte CLOSE = 1;

  private final byte[] bytes;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Starts a key with the byte that names its table. */
  public static Key of(int table) {
    return new Key(new byte[] {(byte) table});
  }

  /** Adds a number, which sorts as unsigned. */
  public Key and(long number) {
    return new Key(
        ByteBuffer.allocate(bytes.length + Long.BYTES).put(bytes).putLong(number).array());
  }

  public Key and(String text) {
    return and(text.getBytes(UTF_8));
  }

  /** Adds bytes of any length. */
  public Key and(byte[] part) {
    int zeros = 0;
    for (byte b : part) {
      zeros += b == 0 ? 1 : 0;
    }
    var out = Arrays.copyOf(bytes, bytes.length + part.length + zeros + 2);
    int at = bytes.length;
    for (byte b : part) {
      out[at++] = b;
      if (b == 0) {
        out[at++] = ESCAPE;
      }
    }
    out[at + 1] = CLOSE;
    return new Key(out);
  }

  /** Adds bytes as they are: for the last part, or one of a fixed length. */
  public Key andRaw(byte[] part) {
    var out = Arrays.copyOf(bytes, bytes.length + part.length);
    System.arraycopy(part, 0, out, bytes.length, part.length);
    return new Key(out);
  }

  /** The key itself, which the caller must not change. */
  public byte[] bytes() {
    return bytes;
  }

  /** The first key after all those that begin with this one. */
  public byte[] end() {
    int length = bytes.length;
    while (bytes[length - 1] == (byte) 0xff) {
      length--;
    }
    var end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return end;
  }

  /** Reads the parts that follow this prefix in a longer key. */
  public Reader partsAfter(byte[] key) {
    return new Reader(ByteBuffer.wrap(key).position(bytes.length));
  }

  /** Takes a key apart, in the order in which it was built. */
  public static final class Reader {
    private final ByteBuffer in;

    private Reader(ByteBuffer in) {
      this.in = in;
    }

    public long number() {
      return in.getLong();
    }

    public String text() {
      return new String(part(), UTF_8);
    }

    public byte[] part() {
      var out = new ByteArrayOutputStream();
      for (byte b = in.get(); b != 0 || in.get() == ESCAPE; b = in.get()) {
        out.write(b);
      }
      return out.toByteArray();
    }

    /** Reads all remaining bytes. */
    public byte[] raw() {
      var raw = new byte[in.remaining()];
      in.get(raw);
      return raw;
    }
  }
}
