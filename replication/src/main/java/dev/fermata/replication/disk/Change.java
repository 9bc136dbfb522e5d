package dev.fermata.replication.disk;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

/** One change to an ordered map of bytes. */
public sealed interface Change {
  /** The first key that it concerns. */
  byte[] key();

  record Put(byte[] key, Value value) implements Change {
    /** The array must never change again. */
    public Put(byte[] key, byte[] value) {
      this(key, new Value.Plain(unsafeWrap(value)));
    }
  }

  record Delete(byte[] key) implements Change {}

  /** Deletes the keys from {@code from} up to but without {@code to}. */
  record DeleteRange(byte[] from, byte[] to) implements Change {
    @Override
    public byte[] key() {
      return from;
    }
  }
}
