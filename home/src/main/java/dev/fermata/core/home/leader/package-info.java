/**
 * The leader of a shard as the home of workflows. {@link dev.fermata.core.home.leader.HomeLeader}
 * answers requests, and runs tasks that are notified of every workflow that changes. Most tasks are
 * in {@code home.calls}, {@code home.scheduling}, {@code home.watches} and {@code home.children}.
 * No task keeps state that the next leader could not rebuild.
 */
package dev.fermata.core.home.leader;
