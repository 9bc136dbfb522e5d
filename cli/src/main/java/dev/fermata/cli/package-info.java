/**
 * The commands of {@code ./fermata}. Start at {@link dev.fermata.cli.Fermata}. A command only reads
 * its options and prints; the work is done by the modules below.
 */
package dev.fermata.cli;
