/**
 * Drives a real cluster through its public contract alone, and records what it sees as a history.
 * Start at {@link dev.fermata.verification.driver.Rig}, which joins a cluster, the stubs and a
 * {@link dev.fermata.verification.driver.Driver}; a {@link dev.fermata.verification.driver.Market}
 * makes the load.
 */
package dev.fermata.verification.driver;
