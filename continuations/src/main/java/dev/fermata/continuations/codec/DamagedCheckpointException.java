package dev.fermata.continuations.codec;

import org.jspecify.annotations.Nullable;

/** The bytes are not an intact checkpoint of this program. Use an older one, or replay. */
public final class DamagedCheckpointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedCheckpointException(String reason, @Nullable Throwable cause) {
    super("Cannot restore the checkpoint: " + reason + ".", cause);
  }
}
