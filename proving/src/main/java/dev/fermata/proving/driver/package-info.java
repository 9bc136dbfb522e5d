/**
 * Drives a real cluster through its public contract alone, and records what it sees as a history.
 * Start at {@link dev.fermata.proving.driver.Rig}, which joins a cluster, the stubs and a {@link
 * dev.fermata.proving.driver.Driver}; a {@link dev.fermata.proving.driver.Market} makes the load.
 */
package dev.fermata.proving.driver;
