/**
 * Gets a request to the leader of its group, with retries, flow control and relays, and detects
 * failed nodes. Start at {@link dev.fermata.core.rpc.Router}. This package does not depend on what
 * the requests mean.
 */
package dev.fermata.core.rpc;
