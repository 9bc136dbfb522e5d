/**
 * The HTTP API. Start at {@link dev.fermata.node.gateway.Gateway}. It turns requests into calls to
 * a lane's {@code ClientService} and other services, on that lane's thread.
 */
package dev.fermata.node.gateway;
