/**
 * The coordinator's side of two-phase commit, which makes a workflow's staged effects visible on
 * all of its shards or on none. {@link dev.fermata.core.commit.Attempts} is the state that the home
 * replicates. Start at {@link dev.fermata.core.commit.Coordinator}, which the home's leader runs.
 * The participants' side is in {@code space}.
 */
package dev.fermata.core.commit;
