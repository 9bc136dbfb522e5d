/**
 * A shard as the home of workflows. {@link dev.fermata.core.home.machine.Home} is the state machine
 * that applies the log. {@link dev.fermata.core.home.leader.HomeLeader} answers requests, and runs
 * tasks that are notified of every workflow that changes: they wake workers, time out calls, detect
 * lost senders, watch the space, start children and answer long polls. No task keeps state that the
 * next leader could not rebuild. Builds on {@code home.state} and {@code commit}.
 */
package dev.fermata.core.home.leader;
