/**
 * A load that is spread over many machines, for a cluster that runs elsewhere. Each machine makes a
 * {@link dev.fermata.proving.spread.Share} of it, and a {@link dev.fermata.proving.spread.Review}
 * judges their histories as one. Builds on {@code driver} and {@code bench}.
 */
package dev.fermata.proving.spread;
