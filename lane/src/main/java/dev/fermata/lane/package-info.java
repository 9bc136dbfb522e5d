/**
 * Wiring only: {@link dev.fermata.lane.Lane} connects the other packages of the core on one event
 * loop. Nothing in the core depends on it.
 */
package dev.fermata.lane;
