/**
 * The asking side of snapshots: takes a position, and has the shards check claims or read tuples as
 * they are there. Start at {@link Snapshots}. Builds on {@code route}, and holds no state beyond
 * the requests that are open.
 */
package dev.fermata.core.snapshot;
