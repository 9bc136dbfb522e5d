/**
 * The whole system on one thread, in virtual time: real lanes, replicas and programs in a made-up
 * {@code world}, under a {@code load} and a {@code storm} that a seed decides. Start at {@link
 * dev.fermata.verification.simulation.Simulation}.
 */
package dev.fermata.verification.simulation;
