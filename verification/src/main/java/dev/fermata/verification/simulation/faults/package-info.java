/**
 * What goes wrong in a simulation. Start at {@link
 * dev.fermata.verification.simulation.faults.FaultInjector}. Builds on {@code world}, and knows
 * nothing of workflows.
 */
package dev.fermata.verification.simulation.faults;
