/**
 * The JIT warm-up that a node runs at its start, so that its first real failure finds the code
 * loaded and compiled. Start at {@link dev.fermata.warmup.Warmup}. It runs the real core and
 * replicas on the ports of {@code memory}, and uses no threads, disks or sockets.
 */
package dev.fermata.warmup;
