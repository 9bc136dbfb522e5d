/**
 * The real {@link dev.fermata.core.port.Network}: checksummed frames over TCP. Start at {@link
 * dev.fermata.node.transport.Transport}. Knows nothing of what packets mean.
 *
 * <p>A lane that has something to say to a node has one {@code Link} to it, which both ends write
 * to, and one more while it sends bulk. No link is shared between threads, so a packet is encoded,
 * written, read and decoded without a hand-off when both nodes divide their work alike.
 */
package dev.fermata.node.transport;
