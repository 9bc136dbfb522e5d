/**
 * A load that is spread over many machines, for a cluster that runs elsewhere. Each machine makes a
 * {@link dev.fermata.benchmarks.distributed.LoadShare} of it, and a {@link
 * dev.fermata.benchmarks.distributed.CombinedReport} judges their histories as one. Builds on
 * {@code driver} and {@code bench}.
 */
package dev.fermata.benchmarks.distributed;
