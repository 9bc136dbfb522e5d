package dev.fermata.continuations.codec;

/** A value cannot be saved or copied. The message names its type, a file and a line. */
public final class UnsavableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean tooLarge;
  private boolean hasChangedObjects;

  UnsavableException(String message) {
    this(message, false);
  }

  UnsavableException(String message, boolean tooLarge) {
    super(message);
    this.tooLarge = tooLarge;
  }

  static UnsavableException afterChanges(String message) {
    var exception = new UnsavableException(message);
    exception.hasChangedObjects = true;
    return exception;
  }

  /**
   * Whether the attempt ran code of the program that changed its objects. They are then no longer
   * what a replay would give, and must be neither used nor saved.
   */
  public boolean hasChangedObjects() {
    return hasChangedObjects;
  }

  /** Whether only the checkpoint's size stood in the way. */
  public boolean isTooLarge() {
    return tooLarge;
  }
}
