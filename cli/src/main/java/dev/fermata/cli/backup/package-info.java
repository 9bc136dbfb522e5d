/**
 * The commands {@code backup} and {@code restore}, and the backup's file format. Start at {@link
 * dev.fermata.cli.backup.Backup}. The cluster's side of each step is in {@code core.backup}.
 */
package dev.fermata.cli.backup;
