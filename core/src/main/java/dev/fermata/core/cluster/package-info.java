/**
 * A node's membership of its cluster: bootstrap, discovery, keeping the view current, starting and
 * stopping local replicas, and operators' requests. Start at {@link
 * dev.fermata.core.cluster.NodeState}, which all lanes of a process share, and {@link
 * dev.fermata.core.cluster.Admin}.
 */
package dev.fermata.core.cluster;
