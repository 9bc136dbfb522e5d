/**
 * The view of the cluster as each node reads it, and the positions that a lane fetches. Start at
 * {@link Views}. The control group, which changes the view, builds on this package.
 */
package dev.fermata.core.view;
