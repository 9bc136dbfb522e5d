package dev.fermata.continuations.codec;

/** A value cannot be saved or copied. The message names its type, a file and a line. */
public final class UnsavableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean tooLarge;

  UnsavableException(String message) {
    this(message, false);
  }

  UnsavableException(String message, boolean tooLarge) {
    super(message);
    this.tooLarge = tooLarge;
  }

  /** Whether only the checkpoint's size stood in the way. */
  public boolean isTooLarge() {
    return tooLarge;
  }
}
