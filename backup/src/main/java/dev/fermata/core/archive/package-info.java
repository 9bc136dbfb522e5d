/**
 * The continuous archive: a backup whose image is followed by the log, and by a cut every moment.
 * Start at {@link dev.fermata.core.archive.Cutter} for writing, and at {@link
 * dev.fermata.core.archive.PieceFeed} for restoring. See journal/archive.md.
 */
package dev.fermata.core.archive;
