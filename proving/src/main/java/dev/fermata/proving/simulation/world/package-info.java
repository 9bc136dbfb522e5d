/**
 * The machines, network and clients of a simulation, and the checks that watch every replica as it
 * runs. Start at {@link dev.fermata.proving.simulation.world.Fleet}.
 */
package dev.fermata.proving.simulation.world;
