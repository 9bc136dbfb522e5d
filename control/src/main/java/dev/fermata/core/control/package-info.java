/**
 * The control group. Its voters keep the counter of positions, and its leader decides the view: the
 * nodes, the placement of replicas and leads, and what is deployed. Start at {@link
 * dev.fermata.core.control.Control}. Outside the group, {@link dev.fermata.core.view.Positions}
 * runs on every lane, and a {@link dev.fermata.core.control.GroupReconciler} beside every replica.
 * This package does not depend on what shards hold.
 */
package dev.fermata.core.control;
