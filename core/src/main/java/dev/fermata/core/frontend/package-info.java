/**
 * The operations that any node offers to clients, independent of HTTP. The gateway turns HTTP
 * requests into calls of {@link dev.fermata.core.frontend.ClientService}, which is where to start.
 * This package keeps no state between requests.
 */
package dev.fermata.core.frontend;
