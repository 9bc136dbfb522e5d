package dev.fermata.core.admission;

import java.util.Locale;

/** Why work was refused. */
public enum Cause {
  /** It waited for longer than its class allows. */
  QUEUE_DELAY,
  /** Its class's queue had no room for its bytes. */
  QUEUE_FULL,
  /** Its sender had stopped waiting for it. */
  DEADLINE,
  /** Its shard's log has too many bytes that are not yet replicated. */
  LOG_FULL,
  /** The lane holds too many bytes for its shard, which has not answered for them. */
  PENDING_BYTES,
  /** Too many reads wait for the control group. */
  NO_POSITION,
  /** The lane's open reads hold too many bytes. */
  READ_MEMORY;

  /** Its name in logs and metrics. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
