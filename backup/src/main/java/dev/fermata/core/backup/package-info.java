/**
 * Consistent backups at one position, which make no commit wait. Each shard's leader first freezes
 * an image of its store. Only then is the position taken, so no image holds a commit above it, and
 * the {@link dev.fermata.core.backup.LogTail} of each log adds the commits below it. A restore
 * writes the image and applies the tail. Start at {@link dev.fermata.core.backup.BackupLeader}.
 */
package dev.fermata.core.backup;
