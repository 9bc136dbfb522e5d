/**
 * The interfaces through which the protocols reach the outside: a {@link Loop} for time and
 * randomness, {@link Logs} and a {@link Store} for durable state, a {@link Network}, and the {@link
 * CallTransport}. A node provides real implementations, and the test kit and the simulation provide
 * in-memory ones.
 *
 * <p>Each port belongs to one loop: it is called on that loop's thread, and calls back on it, never
 * from inside the call.
 */
package dev.fermata.core.port;
