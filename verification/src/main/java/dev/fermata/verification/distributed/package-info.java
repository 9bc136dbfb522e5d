/**
 * A load that is spread over many machines, for a cluster that runs elsewhere. Each machine makes a
 * {@link dev.fermata.verification.distributed.LoadShare} of it, and a {@link
 * dev.fermata.verification.distributed.CombinedReport} judges their histories as one. Builds on
 * {@code driver} and {@code bench}.
 */
package dev.fermata.verification.distributed;
