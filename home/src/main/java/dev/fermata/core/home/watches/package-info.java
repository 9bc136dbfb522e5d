/** The leader's tasks that wake a workflow when a tuple arrives. Start at {@link Watches}. */
package dev.fermata.core.home.watches;
