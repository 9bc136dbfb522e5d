/**
 * What a home keeps of each workflow: its record, its call table, and its journal with checkpoints.
 * All of it is replicated state. Start at {@link dev.fermata.core.home.state.WorkflowState}. Knows
 * nothing of what the events mean, nor of leaders and workers.
 */
package dev.fermata.core.home.state;
