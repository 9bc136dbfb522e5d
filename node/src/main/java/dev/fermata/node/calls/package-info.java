/**
 * Implements {@link dev.fermata.core.port.CallTransport}: sends programs' calls as HTTP requests.
 * Start at {@link dev.fermata.node.calls.HttpCallTransport}. This package never follows a redirect.
 * It resends a request only if a service marked {@code #believe-refusals} refused it unread.
 */
package dev.fermata.node.calls;
