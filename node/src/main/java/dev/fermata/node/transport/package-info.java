/**
 * Implements {@link dev.fermata.core.port.Network} as checksummed frames over TCP. Start at {@link
 * dev.fermata.node.transport.Transport}.
 *
 * <p>A lane that sends to a node has one {@code Link} to it, which both ends write to, and a second
 * one for bulk transfers. No link is shared between threads. So if two nodes have the same number
 * of lanes, a packet is encoded, written, read and decoded without changing threads.
 */
package dev.fermata.node.transport;
