package dev.fermata.node.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * A node's two audit logs. They are apart because anyone can cause refusals, and must not be able
 * to push an administrator's actions out of the files with them.
 */
public record AuditLogs(AuditLog actions, AuditLog refusals) {
  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final int MAX_QUEUED_ACTIONS = 10_000;
  private static final int MAX_QUEUED_REFUSALS = 32;

  public static AuditLogs in(Path folder) {
    try {
      PrivateFolders.create(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot make the folder %s: %s. Check --audit-dir.".formatted(folder, e), e);
    }
    return new AuditLogs(
        new AuditLog(folder.resolve("actions.jsonl"), MAX_QUEUED_ACTIONS, MAX_FILE_BYTES).start(),
        new AuditLog(folder.resolve("refusals.jsonl"), MAX_QUEUED_REFUSALS, MAX_FILE_BYTES)
            .start());
  }

  /** Writes the queued records. Called when the node stops. */
  public void flush() {
    actions.flush();
    refusals.flush();
  }
}
