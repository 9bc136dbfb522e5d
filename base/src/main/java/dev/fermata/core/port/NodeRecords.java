package dev.fermata.core.port;

import org.jspecify.annotations.Nullable;

/**
 * A few named records that belong to the node. Unlike other ports it blocks, and is thread-safe.
 */
public interface NodeRecords {
  byte @Nullable [] read(String name);

  /** Replaces a record, entirely or not at all, and returns once that is durable. */
  void write(String name, byte[] value);

  /** Whether the data folder held any replica's log or state when this process started. */
  default boolean foundReplicas() {
    return false;
  }
}
