/**
 * The real {@link dev.fermata.core.port.Outside}: programs' calls as HTTP requests. Start at {@link
 * dev.fermata.node.calls.HttpOutside}. Nothing here ever sends a request twice or follows a
 * redirect.
 */
package dev.fermata.node.calls;
