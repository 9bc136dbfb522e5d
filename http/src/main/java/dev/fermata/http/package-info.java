/**
 * An HTTP server and an HTTP/2 client that batch their output into one write for each turn of the
 * event loop. The server uses Netty's whole HTTP/2 codec, since it faces untrusted peers. The
 * client handles four times as many requests, so it uses only Netty's frame reader and header
 * encoder, with a small table of streams. Start at {@link dev.fermata.http.Port} for the server,
 * and at {@link dev.fermata.http.ClientSession} for the client.
 */
package dev.fermata.http;
