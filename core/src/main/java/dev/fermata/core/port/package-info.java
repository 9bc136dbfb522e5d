/**
 * All that the protocols know of the world: a {@link Loop} for time and chance, {@link Logs} and a
 * {@link Store} for what must last, a {@link Network}, and the {@link CallTransport}. A node gives
 * them real ones, and the test kit and the simulation give them imitations.
 *
 * <p>Each port belongs to one loop: it is called on that loop's thread, and calls back on it, never
 * from inside the call.
 */
package dev.fermata.core.port;
