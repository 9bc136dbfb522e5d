/**
 * The real {@link dev.fermata.core.port.CallTransport}: programs' calls as HTTP requests. Start at
 * {@link dev.fermata.node.calls.HttpCallTransport}. Nothing here ever sends a request twice or
 * follows a redirect.
 */
package dev.fermata.node.calls;
