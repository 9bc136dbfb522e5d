/**
 * Faults for the nodes of one machine. {@link dev.fermata.verification.chaos.nemesis.FaultType}
 * lists them, and {@link dev.fermata.verification.chaos.nemesis.Nemesis} injects them. They touch
 * only the run's own folder, processes and {@link dev.fermata.verification.chaos.nemesis.Sandbox}.
 */
package dev.fermata.verification.chaos.nemesis;
