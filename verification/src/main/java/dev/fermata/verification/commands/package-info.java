/** The commands that put Fermata to the test: the demo, benchmarks, simulations and faults. */
package dev.fermata.verification.commands;
