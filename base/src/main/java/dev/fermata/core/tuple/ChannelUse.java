package dev.fermata.core.tuple;

import java.util.Locale;

/**
 * What somebody does with the channels of one stored name. Outside their namespace it takes a
 * grant.
 */
public record ChannelUse(String channel, Right right) {
  /** What a grant allows. Views and backups store the bits. */
  public enum Right {
    READ(1),
    PUT(2),
    /** Includes reading and reserving. */
    TAKE(4);

    private final int bit;

    Right(int bit) {
      this.bit = bit;
    }

    public static Right parse(String text) {
      return switch (text) {
        case "read" -> READ;
        case "put" -> PUT;
        case "take" -> TAKE;
        default -> throw new IllegalArgumentException("A right is read, put or take.");
      };
    }

    public int bit() {
      return bit;
    }

    public boolean isGivenBy(int bits) {
      return (bits & (this == READ ? bit | TAKE.bit : bit)) != 0;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
