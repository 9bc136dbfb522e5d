/**
 * What a node plays to itself at its start, so that its first real trouble finds the code loaded
 * and compiled. Start at {@link dev.fermata.warmup.Warmup}. It runs the real core and replicas on
 * the ports of {@code memory}, and knows nothing of threads, disks or sockets.
 */
package dev.fermata.warmup;
