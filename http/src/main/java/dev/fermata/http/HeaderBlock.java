package dev.fermata.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/**
 * The headers of one HTTP/2 request, as the literals of RFC 7541 (HPACK). Most of a call's values
 * are used once, so a dynamic table would save about 60 bytes, and cost a search for each header.
 * Each is marked as never to be indexed, since some are secrets.
 *
 * <p>A block may be used again, once a session has been given it.
 */
public final class HeaderBlock {
  private static final int NEVER_INDEXED = 0x10;
  private static final int INDEX_BITS = 4;
  private static final int LENGTH_BITS = 7;

  /** The most that an integer takes. */
  private static final int NUMBER_BYTES = 6;

  /** The usual names among those of the static table. */
  private static final Map<String, Integer> INDEXES =
      Map.of(
          ":authority", 1,
          ":method", 2,
          ":path", 4,
          ":scheme", 6,
          "accept-encoding", 16,
          "authorization", 23,
          "content-length", 28,
          "content-type", 31,
          "user-agent", 58);

  private static final Name METHOD = new Name(":method");
  private static final Name SCHEME = new Name(":scheme");
  private static final Name AUTHORITY = new Name(":authority");
  private static final Name PATH = new Name(":path");

  /** A header's name, already encoded. */
  public static final class Name {
    private final byte[] encoded;

    public Name(String name) {
      var lowerCase = name.toLowerCase(Locale.ROOT);
      var block = new HeaderBlock();
      int index = INDEXES.getOrDefault(lowerCase, 0);
      block.makeRoom(NUMBER_BYTES);
      block.addNumber(NEVER_INDEXED, INDEX_BITS, index);
      if (index == 0) {
        block.addString(lowerCase.getBytes(US_ASCII));
      }
      encoded = Arrays.copyOf(block.bytes, block.size);
    }
  }

  private byte[] bytes = {};
  private int size;
  private boolean isHead;

  /** Drops what the block had, and begins a request. */
  public HeaderBlock begin(String method, byte[] scheme, byte[] authority, byte[] path) {
    size = 0;
    isHead = method.equals("HEAD");
    add(METHOD, method.getBytes(US_ASCII));
    return add(SCHEME, scheme).add(AUTHORITY, authority).add(PATH, path);
  }

  public HeaderBlock add(Name name, byte[] value) {
    addBytes(name.encoded);
    addString(value);
    return this;
  }

  boolean isHead() {
    return isHead;
  }

  void writeTo(ByteBuf out) {
    out.writeBytes(bytes, 0, size);
  }

  private void addString(byte[] string) {
    makeRoom(NUMBER_BYTES);
    addNumber(0, LENGTH_BITS, string.length);
    addBytes(string);
  }

  /** Section 5.1: the number fills the low bits of a first byte, and goes on in groups of seven. */
  private void addNumber(int flags, int bits, int number) {
    int full = (1 << bits) - 1;
    bytes[size++] = (byte) (flags | Math.min(number, full));
    if (number >= full) {
      int rest = number - full;
      for (; rest >= 0x80; rest >>>= 7) {
        bytes[size++] = (byte) (rest | 0x80);
      }
      bytes[size++] = (byte) rest;
    }
  }

  private void addBytes(byte[] more) {
    makeRoom(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
  }

  private void makeRoom(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
