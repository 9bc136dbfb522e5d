/**
 * The client side of the change feed: merges the shards' changes into the serial order, and holds
 * long polls. Start at {@link ChangeFeed}. Builds on {@code rpc}, and holds no state beyond the
 * requests that are open.
 */
package dev.fermata.core.feed;
