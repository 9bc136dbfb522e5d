/**
 * An HTTP server and an HTTP/2 client that batch their output into one write for each turn of the
 * event loop. Both use Netty's whole HTTP/2 codec. Start at {@link dev.fermata.http.Port} for the
 * server, and at {@link dev.fermata.http.ClientSession} for the client.
 */
package dev.fermata.http;
