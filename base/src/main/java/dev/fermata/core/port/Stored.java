package dev.fermata.core.port;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** Reads back what a state machine wrote to its {@link Store}. */
public final class Stored {
  private Stored() {}

  /** The store has checked its checksums, so a record that is missing or unreadable is a bug. */
  public static <T> T parse(Parser<T> parser, byte @Nullable [] bytes) {
    if (bytes == null) {
      throw new Invariants.Broken("a stored record is missing");
    }
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new Invariants.Broken("a stored record is unreadable: " + e.getMessage());
    }
  }
}
