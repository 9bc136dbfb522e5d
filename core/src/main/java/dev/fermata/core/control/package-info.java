/**
 * The control group, whose voters keep the counter of positions, and whose leader decides the view:
 * the nodes, where replicas and leads belong, and what is deployed. Start at {@link
 * dev.fermata.core.control.Control}. Its agents elsewhere are {@link
 * dev.fermata.core.control.Positions} on every lane and a {@link
 * dev.fermata.core.control.GroupReconciler} beside every replica. Knows nothing of what shards
 * hold.
 */
package dev.fermata.core.control;
