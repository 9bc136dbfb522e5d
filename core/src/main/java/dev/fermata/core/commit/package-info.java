/**
 * Atomic commit, on the home's side: makes a workflow's staged effects visible on all of its shards
 * or on none. {@link dev.fermata.core.commit.Attempts} is what the home replicates, and {@link
 * dev.fermata.core.commit.Coordinator} is what its leader does about it. The shards' side is in
 * {@code space}.
 */
package dev.fermata.core.commit;
