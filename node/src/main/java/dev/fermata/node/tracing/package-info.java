/**
 * OpenTelemetry spans for workflows, their calls and their commits. Start at {@link
 * dev.fermata.node.tracing.Tracing}. A node that is given no collector loads none of it.
 */
package dev.fermata.node.tracing;
