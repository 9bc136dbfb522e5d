/**
 * Faults for the nodes of one machine. {@link dev.fermata.proving.chaos.nemesis.Strike} lists them,
 * and {@link dev.fermata.proving.chaos.nemesis.Nemesis} deals them out. All harm stays inside the
 * run's own folder, processes and {@link dev.fermata.proving.chaos.nemesis.Sandbox}.
 */
package dev.fermata.proving.chaos.nemesis;
