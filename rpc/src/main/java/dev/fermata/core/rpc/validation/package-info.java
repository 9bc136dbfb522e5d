/**
 * Validates what other nodes send, before any of it can halt a lane or enter a log. Start at {@link
 * dev.fermata.core.rpc.validation.PacketValidator}. It guards against a peer with a bug, but not
 * against a malicious one.
 */
package dev.fermata.core.rpc.validation;
