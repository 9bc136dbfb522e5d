package dev.fermata.core.admission;

import java.util.Locale;

/** Why work was refused. */
public enum Cause {
  /** The task waited for longer than its class allows. */
  QUEUE_DELAY,
  /** The queue of the task's class had no room for its bytes. */
  QUEUE_FULL,
  /** The task's sender had stopped waiting. */
  DEADLINE,
  /** The shard's log has too many bytes that are not yet replicated. */
  LOG_FULL,
  /** The lane holds too many bytes of requests that the shard has not answered. */
  PENDING_BYTES,
  /** Too many reads wait for the control group. */
  NO_POSITION,
  /** The lane's open reads hold too many bytes. */
  READ_MEMORY,
  /** Too many accepted workflows wait in the store for memory. */
  BACKLOG;

  private final String label = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /** Its name in logs and metrics. */
  public String label() {
    return label;
  }
}
