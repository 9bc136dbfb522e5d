/**
 * Measures Fermata, Restate and DBOS in turn, under one driver and on the same cores. Start at
 * {@link dev.fermata.benchmarks.peers.Comparison}. Builds on {@code bench}; the peers' programs and
 * settings are in {@code benchmarks/peers}, and the method is in {@code docs/performance.md}.
 */
package dev.fermata.benchmarks.peers;
