/**
 * HTTP connections at the cost of one buffer and one write a turn. Netty reads the frames and codes
 * the headers; what it would keep for each stream, and allocate for each frame, is left out. Start
 * at {@link dev.fermata.http.Port} for the end that answers, and at {@link
 * dev.fermata.http.ClientSession} for the end that asks. Knows nothing of calls or routes.
 */
package dev.fermata.http;
