/**
 * The node's log. Lines are queued and written by one thread, so no other thread waits for a pipe
 * or a file. Start at {@link dev.fermata.node.log.Logging}.
 */
package dev.fermata.node.log;
