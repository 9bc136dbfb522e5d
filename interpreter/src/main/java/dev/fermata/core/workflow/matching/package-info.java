/**
 * The channels as one workflow sees them: its private ones, and the space with its own staged
 * effects on top. Start at {@link OwnChannels}. A {@link Matcher} decides what a match finds;
 * applying that finding stages deltas and makes claims, in the same way live and in replay.
 * Branches are only numbers here.
 */
package dev.fermata.core.workflow.matching;
