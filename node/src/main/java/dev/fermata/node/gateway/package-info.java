/**
 * The HTTP API. Start at {@link dev.fermata.node.gateway.Gateway}. It turns requests into calls on
 * a lane's desk, on that lane's thread, and decides nothing itself.
 */
package dev.fermata.node.gateway;
