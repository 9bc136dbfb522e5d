/**
 * Checks the shape of what other nodes send, before any of it can halt a lane or enter a log. Start
 * at {@link dev.fermata.core.rpc.validation.PacketValidator}. It stops a peer with a bug, and not
 * one that lies.
 */
package dev.fermata.core.rpc.validation;
