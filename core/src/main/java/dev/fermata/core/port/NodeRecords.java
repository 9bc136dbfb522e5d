package dev.fermata.core.port;

import org.jspecify.annotations.Nullable;

/** A few named records of the node's own. Unlike other ports it blocks, and suits any thread. */
public interface NodeRecords {
  byte @Nullable [] read(String name);

  /** Replaces a record, entirely or not at all, and returns once that is durable. */
  void write(String name, byte[] value);
}
