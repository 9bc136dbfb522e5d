/**
 * Implements {@link dev.fermata.core.port.Loop} on one of Netty's event loops, which also serves
 * the sockets of its lane. Start at {@link dev.fermata.node.loop.Threads}.
 */
package dev.fermata.node.loop;
