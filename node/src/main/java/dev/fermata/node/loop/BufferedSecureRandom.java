package dev.fermata.node.loop;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Secure randomness, fetched a page at a time so that a draw costs no lock or system call. */
final class BufferedSecureRandom implements RandomGenerator {
  private final SecureRandom source = new SecureRandom();
  private final ByteBuffer page = ByteBuffer.allocate(4096).position(4096);

  @Override
  public long nextLong() {
    if (!page.hasRemaining()) {
      source.nextBytes(page.array());
      page.clear();
    }
    return page.getLong();
  }
}
