package dev.fermata.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list of workflows. It is no snapshot.
 *
 * @param workflows their statuses, without results and details
 * @param next where the next page begins, or null after the last. Even an empty page may have one
 * @param silent the shards that did not answer, and whose workflows are therefore missing. Only
 *     {@link Client#partialWorkflows} names any
 */
public record WorkflowPage(List<Status> workflows, @Nullable String next, List<Integer> silent) {}
