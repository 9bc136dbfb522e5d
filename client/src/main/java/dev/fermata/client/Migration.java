package dev.fermata.client;

import org.jspecify.annotations.Nullable;

/**
 * What became of one workflow that was to be migrated.
 *
 * @param outcome {@code migrated}; {@code current} if it ran the latest deploy already; {@code
 *     refused} if the new code does not follow its journal; {@code ended}; {@code skipped} if it
 *     lacks a label; {@code not-found}; or {@code unknown}, in which case ask again
 * @param detail where the new code differs, on which deploy it ended, that a current one is still
 *     paused by hand, or why the outcome is unknown
 */
public record Migration(String id, String outcome, @Nullable String detail) {
  /** The most workflows in one request. */
  public static final int MAX_BATCH = 250;
}
