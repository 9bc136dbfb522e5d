/**
 * A cluster of processes on one machine, for {@code fermata up}, the demo, benchmarks and fault
 * tests. Start at {@link dev.fermata.node.local.LocalCluster}.
 */
package dev.fermata.node.local;
