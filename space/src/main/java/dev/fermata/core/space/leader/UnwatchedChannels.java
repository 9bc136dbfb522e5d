package dev.fermata.core.space.leader;

import java.util.BitSet;

/**
 * The channels on which a subscription has claims that found no room: a Bloom filter of two bytes
 * for each claim, where watching one takes hundreds.
 */
final class UnwatchedChannels {
  private static final int BITS_FOR_A_CLAIM = 16;
  private static final int MIN_BITS = 1 << 16;
  private static final int MAX_BITS = 1 << 25;

  private final BitSet bits = new BitSet(0);
  private final int size;
  private long claims;

  UnwatchedChannels(long expectedClaims) {
    size = Math.clamp(BITS_FOR_A_CLAIM * expectedClaims, MIN_BITS, MAX_BITS) | 1;
  }

  void add(int channelHash) {
    claims++;
    bits.set(Math.floorMod(channelHash, size));
  }

  boolean mayHave(int channelHash) {
    return bits.get(Math.floorMod(channelHash, size));
  }

  long claims() {
    return claims;
  }
}
