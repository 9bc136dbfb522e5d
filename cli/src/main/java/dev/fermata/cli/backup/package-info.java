/**
 * The two commands, the file that holds a backup, and the order of the steps that fill it from a
 * cluster or a cluster from it. What the steps do is in {@code core.backup}.
 */
package dev.fermata.cli.backup;
