package dev.fermata.replication.disk;

/** One change to an ordered map of bytes. */
public sealed interface Change {
  /** The first key that it concerns. */
  byte[] key();

  record Put(byte[] key, byte[] value) implements Change {}

  record Delete(byte[] key) implements Change {}

  /** Deletes the keys from {@code from} up to but without {@code to}. */
  record DeleteRange(byte[] from, byte[] to) implements Change {
    @Override
    public byte[] key() {
      return from;
    }
  }
}
