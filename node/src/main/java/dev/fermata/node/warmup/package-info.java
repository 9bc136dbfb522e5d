/**
 * Runs a node's code before its first request, so that the JIT compiler has been there. Start at
 * {@link dev.fermata.node.warmup.JitWarmup}. Nothing here touches the node's data or its peers.
 */
package dev.fermata.node.warmup;
