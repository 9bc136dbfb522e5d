package dev.fermata.node.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/**
 * A node's audit logs. They are apart so that nobody can push out of the files what somebody with
 * more rights has done.
 *
 * @param actions those of the cluster's admins
 * @param teams those of all other tokens
 */
public record AuditLogs(AuditLog actions, AuditLog teams, AuditLog refusals) {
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
        new AuditLog(folder.resolve("teams.jsonl"), MAX_QUEUED_ACTIONS, MAX_FILE_BYTES).start(),
        new AuditLog(folder.resolve("refusals.jsonl"), MAX_QUEUED_REFUSALS, MAX_FILE_BYTES)
            .start());
  }

  /** Writes the queued records. Called when the node stops. */
  public void flush() {
    actions.flush();
    teams.flush();
    refusals.flush();
  }
}
