/**
 * An HTTP server and an HTTP/2 client that batch their output into one write for each turn of the
 * event loop. Both read with Netty's HTTP/2 codec, and keep its streams and windows. Start at
 * {@link dev.fermata.http.Port} for the server, and at {@link dev.fermata.http.ClientSession} for
 * the client.
 */
package dev.fermata.http;
