/**
 * The Java client. Start at {@link dev.fermata.client.Client}. It speaks only the public HTTP API,
 * so it also shows what a client in another language has to do.
 */
package dev.fermata.client;
