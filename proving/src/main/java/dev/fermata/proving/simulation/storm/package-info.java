/**
 * What goes wrong in a simulation. Start at {@link dev.fermata.proving.simulation.storm.Storm}.
 * Builds on {@code world}, and knows nothing of workflows.
 */
package dev.fermata.proving.simulation.storm;
