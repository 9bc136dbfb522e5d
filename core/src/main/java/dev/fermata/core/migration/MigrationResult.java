package dev.fermata.core.migration;

/**
 * The result of migrating one workflow.
 *
 * @param detail why it was refused, on which deploy it ended, or why its outcome is unknown;
 *     otherwise empty
 */
public record MigrationResult(String id, Kind kind, String detail) {
  public enum Kind {
    /** It was moved to the latest deploy, and may have ended since. In a dry run, it could. */
    MIGRATED,
    /** It ran the latest deploy already. */
    CURRENT,
    /** The new code does not reproduce its history. The workflow is unchanged. */
    REFUSED,
    /** It ended before this request could move it. */
    ENDED,
    /** It lacks a label that the request asks for, and is left alone. */
    SKIPPED,
    NOT_FOUND,
    /** It may or may not have been migrated. Ask again. */
    UNKNOWN
  }
}
