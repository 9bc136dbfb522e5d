/**
 * Triggers: schedules, standing consumers and the expiry of tuples. They are built on transactions,
 * reads and workflow starts alone, like a Kubernetes controller on its API. Start at {@link
 * dev.fermata.triggers.Triggers} for operators' requests, and at {@code Controller} for the loop.
 */
package dev.fermata.triggers;
