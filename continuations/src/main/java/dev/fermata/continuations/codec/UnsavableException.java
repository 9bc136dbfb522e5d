package dev.fermata.continuations.codec;

/** A value cannot be saved or copied. The message names its type, a file and a line. */
public final class UnsavableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsavableException(String message) {
    super(message);
  }
}
