/**
 * One node as a process: its options, the wiring of its ports, and its start and stop. Start at
 * {@link dev.fermata.node.process.Node}.
 */
package dev.fermata.node.process;
