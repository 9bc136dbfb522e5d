/**
 * The clients and outside services of a simulation, which write its history, and the models by
 * which that is judged. Start at {@link dev.fermata.verification.simulation.load.ClientLoad}.
 */
package dev.fermata.verification.simulation.load;
