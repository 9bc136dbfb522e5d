package dev.fermata.core.cluster;

import dev.fermata.core.schema.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that an operator asks for.
 *
 * @param peers the peer addresses of its first nodes
 * @param shards null to leave their number to the cluster
 * @param origin the backup that it waits to be loaded with, if any
 * @param requiresTokenStore whether to refuse several nodes that have no token store
 */
public record Founding(
    List<String> peers,
    @Nullable Integer shards,
    int replicas,
    @Nullable Origin origin,
    boolean requiresTokenStore) {}
