/**
 * The clients and outside services of a simulation, which write its history, and the models by
 * which that is judged. Start at {@link dev.fermata.proving.simulation.load.Clientele}.
 */
package dev.fermata.proving.simulation.load;
