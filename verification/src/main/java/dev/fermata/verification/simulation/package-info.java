/**
 * The whole system on one thread, in virtual time: real lanes, replicas and programs in a simulated
 * {@code world}, under a {@code load} and {@code faults} that a seed decides. Start at {@link
 * dev.fermata.verification.simulation.Simulation}.
 */
package dev.fermata.verification.simulation;
