/**
 * A shard as the home of workflows. {@link dev.fermata.core.home.leader.Home} applies the log on
 * every replica. {@link dev.fermata.core.home.leader.HomeLeader} answers requests, and has a few
 * duties that each look at every workflow that changes: waking a worker, timing out calls, noticing
 * lost owners, watching the space, starting children and telling clients. None of the duties keeps
 * anything that the next leader could not work out again. Builds on {@code journal} and {@code
 * commit}.
 */
package dev.fermata.core.home.leader;
