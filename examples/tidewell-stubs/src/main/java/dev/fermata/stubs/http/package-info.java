/**
 * An HTTP/2 client for heavy load, which treats a cluster as its contract says: an unknown outcome
 * is asked again of another node. Start at {@link dev.fermata.stubs.http.AnyNode}. The stubs post
 * their replies with it, and load drivers their workflows.
 */
package dev.fermata.stubs.http;
