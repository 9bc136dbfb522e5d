/**
 * Puts a node together from ports. A process has one {@link dev.fermata.core.lane.NodeState}, and a
 * {@link dev.fermata.core.lane.Lane} on each of its loops; operators reach it through {@link
 * dev.fermata.core.lane.Admin}. Builds on every other package of the core, and none on it.
 */
package dev.fermata.core.lane;
