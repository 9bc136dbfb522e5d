/**
 * The client side of snapshot reads: takes a position, and asks the shards to check claims or read
 * tuples at that position. Start at {@link Snapshots}. Builds on {@code rpc}, and holds no state
 * beyond the requests that are open.
 */
package dev.fermata.core.snapshot;
