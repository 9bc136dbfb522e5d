/**
 * HTTP connections with one write a turn. The end that answers uses Netty's whole HTTP/2 codec,
 * since strangers reach it. The end that asks makes four times as many exchanges, so it uses only
 * Netty's frame reader and header coder, with a small table of streams. Start at {@link
 * dev.fermata.http.Port} for the end that answers, and at {@link dev.fermata.http.ClientSession}
 * for the end that asks. Knows nothing of calls or routes.
 */
package dev.fermata.http;
