package dev.fermata.continuations.codec;

/** The bytes are not an intact checkpoint of this program. Use an older one, or replay. */
public final class DamagedCheckpointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedCheckpointException(String reason) {
    super("Cannot restore the checkpoint: " + reason + ".");
  }
}
