/**
 * The machines, network and clients of a simulation, and the checks that watch every replica as it
 * runs. Start at {@link dev.fermata.verification.simulation.world.SimulatedCluster}.
 */
package dev.fermata.verification.simulation.world;
