/**
 * Runs that follow a script, for what takes too long for the random load: a cluster's succession,
 * and the waits of triggers. Start at {@link Story}.
 */
package dev.fermata.verification.simulation.stories;
